# Every local user could read logs and images

Area: logs. Status: fixed.

**Found by** a model reading the code.

**How it showed.** Folders had mode 755 and files 644, on robots and in archives. Images show people, and records hold instructions.

**Fix.** `make_disk` makes 750 and 640, whatever the umask, and the units say the same. A writer also takes other users' rights from a folder that is already
there, which covers the old files in it with one call. An archive does so for all its robots at its start, since a retired robot never calls.

**What is left.** A folder that is sticky or holds other folders keeps its mode, or a config with `folder = "/var/log"` would break the machine. New files in it are 640.

**Test.** `tests/real/log/test_archive.py`.
