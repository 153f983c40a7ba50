# A steered robot left a slow, noisy curve

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** At 0.2 m/s, with 2 cm of noise on the waypoints, robots strayed 0.66 to 3 m from a circle that was too tight for them.

**Cause.** Noise made some paths seem to stop, and those drove a robot that was lost. The bearing was also taken to a point so near that noise hid it.

**Fix.** While a robot is lost, a path that stops is judged too, unless it says `done`. A first version dropped those, and the task never ended (`LostPath.HidesNoDone`). The bearing is taken further along a rough path, with less allowance for noise.

| tried, on 240 closed loops with up to 3.5 cm of noise | strayed over 35 cm | stood on a straight line that it could reach |
| --- | --- | --- |
| nothing | 31 | 0 |
| the further bearing, and less allowance | 26 | 0 |
| those, and no allowance for noise in a stop | 32 | 0 |
| judging a lost robot's stops | 2 | 8 |
| that, the further bearing and less allowance | 0 | 6 |

**Cost.** Those six, all at 0.2 m/s or less with the most noise, now stand or take over 200 s for 4 m.

**Test.** `Waypoints.AlsoIfThatCurveIsSlowAndNoisy`.
