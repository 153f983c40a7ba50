# Queued tasks braked, and often stopped, at each waypoint

Area: orders. Status: fixed.

**Found by** a model testing the robot libraries.

**Showed.** On an ample pool with a 200 ms model, 68 waypoints brought 35 brakes and 10 full stops.

**Cause.** At a chained instruction the relay recalled the call in flight, which was timed to arrive just as the lease
ended.

**Fix.** That call now finishes, and the relay asks for the next task's frame beside it. In the simulator, jolts fell
from 0.43 to 0.02 a metre.

**Test.** `Leases.JoinFromOneChainedTaskToTheNext`.

**Cost.** The old task may drive for one more call.
