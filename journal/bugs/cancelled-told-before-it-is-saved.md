# On ROS, a task's end was reported before it was saved

Area: orders. Status: fixed.

**Found by** a model reading the code.

**How it showed.** With a hung disk, `cancelled` came at once. After a crash, a repeat would have driven the task again.

**Cause.** The status left before the note of publishers was written.

**Fix.** The status of a `done` or `cancelled`, and all after it, wait for that note.

**Test.** `test_a_hung_disk_holds_back_the_ends_of_tasks_but_not_the_exit`.

**Cost.** Counted from the code: those statuses come six syncs later, and up to 50 ms more. The next queued task does not wait.
