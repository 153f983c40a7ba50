# A robot crawls at a relay whose requests reach the servers late

Area: relay choice. Status: open.

**Showed.** Between one relay and the server, full packets wait 160 ms, and small ones pass. The robot falls to 0.003 m/s, and stays beside a sound standby.
It is the other half of [late frames](queued-frames-hold-robot.md).

**Cause.** A server compares its paths to the relays by offers, which are small.

**Tried.** The relay knows how long real calls spend on the way. It told robots of whatever exceeded the offers' round trip by 40 ms, as it does of
[a detour](slow-path-to-servers.md). The robot then left, and kept over 0.9 m/s. But a standby makes no calls, so it always seems the better. A fleet whose own requests fill
both relays' paths failed `Paths.AFleetThatFillsEachRelaysPathToTheServerDoesNotMoveBackAndForth`, where one robot never drove. A relay that robots have left also has no calls
to show a mend. So it was dropped. Each relay would have to time full packets to its servers, also while it has no robots.

**Test.** `tests/known-bugs/suites/queued-requests-hold-robot.py`, which is expected to fail.
