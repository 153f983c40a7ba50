# Python's exit ended a motor driver in a daemon process before the brake

Area: library. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** The last commands to reach the motors were all 0.8 m/s. A worker's listener also lost the task ends
that it put on a `Queue`.

**Cause.** `multiprocessing` registers its exit handler when it is first used, so it ran before Leash's. In a worker,
Leash's finalizer came after the children's end.

**Fix.** A finalizer that comes first closes the robots, unless a thread that is no daemon still runs and no daemon
process does. A first try
waited for such threads there. A reviewing model showed that one which waits for a daemon's end then kept the robot
driving for good. A second left the robots to any such thread, and that model showed that a thread with 50 ms to live
then lost the driver again.

**Test.** `Python.TheExitBrakesBeforeItEndsADriverInADaemonProcess`,
`AWorkerEndsThoughItsThreadWaitsForItsDaemonProcess`.

**Cost.** One more import. The program's own finalizers find the robot closed. So does a thread that outlives its
worker's target, if that worker has any daemon process: Leash cannot tell which one drives the motors.
