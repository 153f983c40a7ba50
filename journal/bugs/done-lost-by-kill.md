# A crash 3 s after a task's `done` left no trace of it

Area: logs. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** The listener heard that the model had ended the task, and after a kill the log had neither the task
nor its end.

**Cause.** A `done` waited up to 5 s for a batch, and a last task's final plan is never scheduled, so none came.

**Fix.** It starts a batch at once. Other records that move nothing still wait, since a sync under way delays the next
plan. The manual and `log at` now say so.

**Test.** `Notes.ADoneIsWrittenAtOnce`.

**Cost.** One sync for each last task that is done. At first the listener did not wait for it, so a crash within that sync
still lost the record. Now the listeners' thread waits, which keeps the order of all that they hear. Ending the task only after the sync would also
have covered `task_status`, but the robot would drive on the finished task's plan meanwhile. `tests/real/log/test_crashes.py` slows that write, and
kills the robot from its listener.
