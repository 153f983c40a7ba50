# `leash robot` exited with 0 though its last records were not saved

Area: ros. Status: fixed.

**Found by** a model that reviewed the exit on a hung disk.

**Showed.** The program warned, and exited with 0. On a full disk its exit said nothing at all.

**Cause.** The status did not depend on the disk.

**Fix.** It is 3 unless the disk has confirmed the log's last record, and a copy of the restraints.

**Test.** `test_a_hung_disk_holds_back_the_ends_of_tasks_but_not_the_exit` and `test_an_exit_that_a_failed_disk_cannot_log_is_no_success`, in `tests/real/ros`.
