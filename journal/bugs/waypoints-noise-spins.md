# Millimetres of noise in waypoints swung a standing robot about

Area: models. Status: fixed.

**Found by** a model testing the connectors to models.

**Showed.** With no waypoint over 5 mm away, the robot turned 350° to and fro in 20 s, at up to 1.5 rad/s.

**Cause.** Any leg of 1 mm gave a direction, and the robot turned to it at its top rate.

**Fix.** A path that moves under 2 cm in 1.2 s means "stay", and above that the turn rate grows with the path's pace.
Waypoints that always back straight away still turn the robot on the spot: Leash cannot tell them from a goal that lies
behind, and to reverse toward that would be to drive blind.

**Test.** `Waypoints.NoiseDoesNotMoveARobotThatIsToldToStay`.

**Cost.** A path that moves under 2 cm in 1.2 s, or in all, does not drive.
