# Heavy robots got 0.85 of their share

Area: pacing. Status: fixed.

**Found by** a model checking the tests that the new ticks changed.

**Showed.** In the simulator, robots of weight 3 on a short pool fell from 0.885 of their share to 0.849, in the mean of
three seeds. The test's bound is 0.86.

**Cause.** Mostly chance. Single seeds give 0.84 to 0.92. Over twelve, the mean is 0.888 on 0.3.0, and 0.874 with the
new ticks, each give or take 0.007.

**Fix.** None of its own. Other changes to the relay drew the three seeds anew, and the test passes unchanged. The mean
of twelve did not move, so any change can tip it again.

**Test.** `Turns.OfHeavyRobotsRunTheirCourse`.
