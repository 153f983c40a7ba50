# `leash robot` could not exit while its log hung, and listed a `done` too soon

Area: orders. Status: fixed.

**Found by** a model reading the code.

**How it showed.** The program was still there 30 s after SIGTERM.

**Cause.** Its destructor joined the log's thread. `leash/task_list` read the tasks without asking whether their ends were logged.

**Fix.** It waits for the disk as long as the library does, and then exits. The list waits for the log.

**Test.** `test_a_hung_disk_holds_back_the_ends_of_tasks_but_not_the_exit`.
