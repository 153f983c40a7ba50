# A robot whose task changed often took three times its share

Area: orders. Status: fixed.

**Found by** a model testing the mend of [its starving](new-instruction-loses-place.md).

**Showed.** Four of twelve robots on one slot got a new task twice a second. They had 36 calls each, and the other eight
fell from 19 m to 10.

**Cause.** Each change braked the robot, so its metre never came, and its turn ran on for four times the usual. It then
kept its place in line, and had the head start of a robot that must turn round. The calls for its new tasks were not
booked.

**Fix.** From the second new instruction in a turn on, each takes the booked time of a call out of that turn, or half as
much if it is chained. The turn then ends on time, with or without its metre, and earns no head start. The others keep
99% of their share.

**Test.** `Blame.RobotsWhoseOrdersKeepChangingLeaveTheRestTheirShare`.

**Cost.** On a short pool, such a robot may wait longer for a metre.
