# Python's exit ended a motor driver in a daemon process before the brake

**Found by** a model testing the clients and connectors.

**How it showed.** The last commands to reach the motors were all 0.8 m/s.

**Cause.** `multiprocessing` registers its exit handler when it is first used, so it ran before Leash's. In a worker,
Leash's finalizer came after the children's end.

**Fix.** The module imports `multiprocessing.util` before it registers its own handler, and a worker's finalizer comes
first.

**Test.** `Python.TheExitBrakesBeforeItEndsADriverInADaemonProcess`.

**Cost.** One more import. A worker's own finalizers find the robot closed.
