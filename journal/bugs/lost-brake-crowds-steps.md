# After a lost command of a brake, an uneven link crowded later steps

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** A timeout base behind a link of 0.5 to 5 ms lost one command of a stop. About three more were late, and in 15
of 36 stops a pair came 1.6 to 3.8 ms too soon. With no loss none did.

**Cause.** [After a loss](lost-brakes-draw-stop-out.md), each step is sent to leave 19.1 ms into its tick. With over 0.9 ms of
jitter it is still on its way as the next tick begins, and counts as leaving then. It leaves later, and a quick step crowds it.

**First try.** Asking `left_at()` again when the waiting tick wakes was built, and run on the motor loop's rig, with 2,000 stops
for each row. No pair was crowded. But a step that honours the true time no longer fits in its tick, so each further loss cost the stop
another 20 ms. A late rest is worse than 0.018 m/s too soon, so it was undone. With a timeout of 100 ms, from 0.72 m/s:

| commands lost | stops with a crowded pair | latest rest | with the mend: crowded | latest rest |
| --- | --- | --- | --- | --- |
| 0 | 0 | 186 ms | 0 | 186 ms |
| 1 | 62%, by up to 4.5 ms | 292 | 0 | 294 |
| 2 | 52% | 293 | 0 | 309 |
| 3 | 39% | 291 | 0 | 323 |

Such jitter also spends [time that P3 lacks](lost-command-spends-time-p3-lacks.md) where the timeout and the ramp fill the 300 ms. At 50 ms
and 1 m/s it brought rest at up to 304 ms on the rig with no other fault, and once at 317 ms with real processes and one loss.

**Fix.** That mend is back. Its only fault was late rests, and [a command that would make one is now withheld](../timeout-bases.md).

**Test.** `MotorLoopTest.AfterALostBrakeAnUnevenLinkCrowdsNoStep`, and `test_a_lost_brake_on_an_uneven_link_crowds_no_step` and
`test_an_uneven_link` in `tests/real/timeouts`.
