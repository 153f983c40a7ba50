# Odometry that could not be judged switched the base's check off

Area: bases. Status: fixed.

**Found by** a model testing the C++ and Python library.

**Showed.** With stamps 2.5 s behind, a base ran at twice its commands for 11.7 m, with no halt and no word.

**Cause.** A reading older than the remembered commands passed. So did a NaN on one axis, a stamp that never changed,
and odometry that ceased.

**Fix.** Once a robot has given any odometry, it halts after a second of driving that no sound reading covers, and says
why. The next sound reading ends the halt. Only moving commands count, so a parked or paused robot raises no alarm. The
same base now covers 1.3 m.

**Test.** `FollowingCheck.OdometryThatCannotBeJudgedHaltsTheRobotUntilItIsMended`.

**Cost.** A program that gave odometry only now and then must give it throughout, or never.
