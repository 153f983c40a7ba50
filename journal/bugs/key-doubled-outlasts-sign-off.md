# `key_doubled` stood for an hour after both robots had signed off

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Status exited with 5 while no robot ran.

**Cause.** A relay keeps its last view of a robot that signed off, and each look at it renewed the finding.

**Fix.** Only a robot that is running and heard renews it.

**Test.** `Verdict.AKeyIsNotDoubledOnceItsRobotsHaveSignedOff`.

**Cost.** None.
