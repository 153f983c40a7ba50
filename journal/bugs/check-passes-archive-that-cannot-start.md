# `leash archive --check` passed a folder that was a file

Area: logs. Status: fixed.

**Found by** a model following the manual.

**How it showed.** The check exited with 0, and the archive did not start.

**Cause.** Only the kind of file system was checked.

**Fix.** No part of an archive's or a robot's folder may be a file.

**Test.** `test_an_archives_folder_may_not_be_a_file` in `tests/real/programs/test_checks.py`.

**Cost.** None.
