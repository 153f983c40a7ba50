# A steered robot left a noisy curve at 0.15 m/s

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** With 2 cm of noise on 8 waypoints, 5 of 9 robots strayed by 3 m from too tight a circle. At 0.1 m/s all strayed about 0.5 m.

**Cause.** Noise made most paths seem to stop, so they drove and were not counted. The next counted angle had jumped, and passed for a new path, [as after an odd answer](one-odd-answer-frees-straying-robot.md).

**Fix.** That bug's count of medians, and two rules for a path whose noise hides its pace. It is counted though it seems to stop, unless it says `done`. And no jump of the median is a new path while it is among the last nine.

| closed loops with 2 cm of noise, of 100 each | strayed over 35 cm at 0.1, 0.15 and 0.2 m/s | stood on a line at 0.15 m/s, with a radius of 1 and 3 m | stood at 0.3 m/s, between two goals | and on a path that keeps changing its bearing |
| --- | --- | --- | --- | --- |
| before | 94, 53, 20 | 5, 16 | 17 | 0 |
| medians | 42, 5, 1 | 35, 63 | 28 | 4 |
| and counting those paths | 0, 0, 0, but 13 of 3,000 with rarer frames | 62, 68 | 37 | 4 |
| and no new path among them | 0 of those 3,000 | 63, 68 | 45 | 40 |

**Cost.** The last three columns: [noise stops more robots](noise-stops-steered-robot.md) that could go on. On a line at 0.1 m/s, 158 of 200 stand, where 2 did. With 1 cm of noise at that pace, 121 do, where 79 did. With 5 mm at 0.3 m/s, 14 of 500 stand, where 12 did. With no noise, none of 300 does.

**Test.** `Waypoints.AlsoIfNoiseMakesMostOfItsPathsSeemToStop` and `Slip.AJumpIsNoNewPathAmongNoisyOnes`.
