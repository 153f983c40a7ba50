# A Python worker with a live thread loses its queue before the brake (open)

**Found by** a model attacking [the fix for daemon processes](exit-kills-driver-before-brake.md).

**Showed.** A worker sent its commands to the parent through a `multiprocessing.Queue`, and returned with no `close()`
while a plain thread still ran. The driver's last command was 0.8 m/s, so only the base's deadline stopped it. The log
confirmed 23 moving commands that never arrived.

**Cause.** Leash leaves the robot to such a thread, but `multiprocessing` ends each queue's feeder as the target
returns. After that `put()` succeeds and delivers nothing.

**Fix.** None was tried. Closing the robots whenever the target returns would end it, at the cost of workers that leave
the driving to a thread.

**Test.** `tests/known-bugs/library/worker-thread-loses-queue-before-brake.py`, which is expected to fail.
