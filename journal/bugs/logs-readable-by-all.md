# Every local user could read logs and images

Area: logs. Status: fixed.

**Found by** a model reading the code.

**How it showed.** Folders had mode 755 and files 644, on robots and in archives. Images show people, and records hold instructions.

**Fix.** `make_disk` makes 750 and 640, whatever the umask, and the units say the same. At its start a robot takes other users' rights from its
old records and images, and from its `.restraints` folder. An archive does so for each robot's folder, since a retired robot never calls.

**The first fix went too far, and not far enough.** It closed any folder that a writer was given, unless that was sticky or held other folders. So a folder that the
robot shared with a web server's files was closed at every start, and so was the mount point given to `log copy`. An old log with one subfolder stayed
readable. Leash now changes only what it made itself.

**What is left.** In a log folder of 0.4.0, other users can still list the files' names, which show a saved speed limit.

**Test.** `tests/real/log/test_archive.py`.
