# Robots do not return to a relay of 0.4.0 that was slow

Area: relay choice. Status: open.

Two relays of 0.4.0 hear four and two servers. The four take 900 ms for a while, so the robot moves to the other relay. It was still there
90 s after they had mended. With this release's relays it was back in 3 s.

**Cause.** A standby makes no calls, so it goes on saying that its servers are too late. Newer relays ask a robot for a sample frame, and
0.4.0's do not.

**Why it is open.** Only a move could show such a relay the mend, and each move in vain would stop a robot that is driving. The bug ends with the
relay's upgrade, and needs relays that hear different servers.

**Script.** `tests/known-bugs/relay/slow-old-relay-is-never-retried.py`.
