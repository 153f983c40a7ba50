# A clean exit that no relay heard was called a death

Area: status. Status: fixed.

**Found by** models testing status.

**How it showed.** Robots that were paused for 11 s as they braked for their exits were "unheard" for an hour, 4 times in 49. A server that
drained while its relay was paused was "dead or cut off".

**Cause.** A farewell was repeated for half a second, and only on links that were up. With none, the node left at once.

**Fix.** `wire::Farewell`, for robots and servers. A node that has had a relay dials on for 3 s of running time, until one echoes it. That covers the 1.3 s
that it takes to find a link dead, and the 1.5 s for which a redial can be put off. If no relay is there for that long, nothing that a relay has can tell an exit from a death. Status then says
"silent (stopped, dead or cut off)".

**Test.** `tests/real/status/test_farewell.py` and `Cluster.FarewellsAreDialledAgainAfterAnOutage`.

**Cost.** An exit in an outage takes 3 s longer. No metres: the robot is at rest by then.
