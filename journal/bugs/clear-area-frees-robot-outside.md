# `clear --area` freed a robot 700 m outside the area

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The operator reached only the standby, which had no position for the robot.

**Cause.** No position counted as inside, and the robot was not told the area.

**Fix.** The robot gets the area, and takes the clear only if its position is inside.

**Test.** `Obeying.AClearanceMustBeFreshAndForThisFaultAndThisPlace`.
