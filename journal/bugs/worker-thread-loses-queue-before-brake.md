# A Python worker with a live thread lost its queue before the brake

Area: bases. Status: fixed.

**Found by** a model attacking [the fix for daemon processes](exit-kills-driver-before-brake.md).

**Showed.** A worker sent its commands to the parent through a `multiprocessing.Queue`, and returned with no `close()`
while a plain thread still ran. The driver's last command was 0.8 m/s, so only the base's deadline stopped it. The log
confirmed 23 moving commands that never arrived.

**Cause.** Leash left the robot to such a thread, but `multiprocessing` ends each queue's feeder as the target
returns. After that `put()` succeeds and delivers nothing.

**Fix.** A queue's feeder counts as a daemon process does: if the exit is about to end either, the robots close first.
That is checked before both rounds of finalizers, since a thread may first use a queue between them. Closing whenever the
target returns would also have stopped workers that have neither, and leave the driving to a thread, as 0.3.0 allowed.

**Test.** `Python.AWorkerBrakesBeforeItsQueueEndsThoughAThreadLivesOn`.

**Cost.** A worker that has put to any `Queue`, even for logging, must join the robot's threads before its target returns.
A robot that a thread starts only after that return cannot tell that a queue has ended. Its base then gets no command
at all, and the robot halts as its wheels do not follow. Its log confirmed those commands.

**The later fix.** No command passes through Python any more, so the guess is gone. Robots close as the target returns, and one that
would start later is refused. See `test_no_robot_starts_in_a_worker_whose_target_has_returned`.
