# A robot crawls at a relay that its frames reach late

Area: relay choice. Status: fixed.

**Found by** a model testing networks. On the path to one relay, best-effort packets waited 160 ms, and marked ones passed. The robot fell
from 1.00 m/s to 0.01, and stayed beside a sound standby. A queue between that relay and the server does the same, and so does the
[loss of about half of the full packets](trickle-of-parts-holds-robot.md). 0.3.0 has it too.

**Cause.** The race and the servers' detour time only small messages. The frames do arrive, and a relay says that a robot is too late only if
no plan could start.

**Not fixed,** and no mend was built. If the relay said so of a robot that crawls, a slow model or a slow radio would move robots every
second, since a standby sees no frames and could not say the same. The race would have to time full packets, to both relays and to the servers.

**Test.** `tests/known-bugs/suites/queued-frames-hold-robot.py` (before commit 2f74fb75).

**Fix, since the above was written.** The race of frames: see [Three reasons to move](../three-reasons.md). The test is `Paths.ARobotLeavesARelayThatItsFramesReachLate`.
