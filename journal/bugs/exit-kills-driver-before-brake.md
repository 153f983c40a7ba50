# Python's exit ended a motor driver in a daemon process before the brake

**Found by** a model testing the clients and connectors.

**How it showed.** The last commands to reach the motors were all 0.8 m/s. A worker's listener also lost the task ends
that it put on a `Queue`.

**Cause.** `multiprocessing` registers its exit handler when it is first used, so it ran before Leash's. In a worker,
Leash's finalizer came after the children's end.

**Fix.** A finalizer that comes first closes the robots, unless a thread that is no daemon still runs. A first try
waited for such threads there. A reviewing model showed that one which waits for a daemon's end then kept the robot
driving for good. So a worker with such a thread still loses its daemons before the brake, and should call `close()`.

**Test.** `Python.TheExitBrakesBeforeItEndsADriverInADaemonProcess`,
`AWorkerEndsThoughItsThreadWaitsForItsDaemonProcess`.

**Cost.** One more import. The program's own finalizers find the robot closed.
