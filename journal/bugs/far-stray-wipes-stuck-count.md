# One far stray, or a jump as a position froze, wiped its count

Area: orders. Status: fixed.

**Found by** a model testing the robot's library.

**How it showed.** One frame was 4 m from a stuck position, and the robot then drove 3.9 m into a held area. It drove 5.2 m in if the position jumped as it froze, and later shifted.

**Cause.** A place counted only while the commands had led 2.5 times as far as any position had strayed. And a place that began just after another was dropped as noise, though it had since been stuck.

**Fix.** A place at which the position was stuck is never dropped as noise. If it was stuck through over 2 m, it is judged by where the position is now.
A first fix lacked that bound, and took a slow localiser's return for a freeze (`NorDoesItCountTheWayOutAndBack`). So a far stray still wipes a count of under 2 m.
Counting from every such place, wherever the position is now, would add metres of sound driving for a localiser that speaks once a second. So a far shift that lasts still passes for a correction.

The count also reaches from the place where it began. It had reached from the newest position, so a shift of 1.5 m let a robot in by 1.6 m.

**Test.** `Whereabouts.NorDoesAFarStrayOrAJumpAsItFreezesLoseTheCount` and `Whereabouts.ReachFromWhereThePositionFroze`.
