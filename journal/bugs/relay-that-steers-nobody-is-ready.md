# A relay that steered nobody was ready

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A relay that waited for its peer answered `/readyz` with 200. Its robot was said to lack a server.

**Cause.** Readiness did not look at catching up.

**Fix.** It does, as do `relay_open`, the relay's state and the robot's trouble. The protocol has one cause for both, so the
robot's own log now names both.

**Test.** `OneVerdict.ARelayThatCatchesUpIsNotOpenAndItsRobotsLackNoServer`, and `tests/real/status/test_facts.py`.
