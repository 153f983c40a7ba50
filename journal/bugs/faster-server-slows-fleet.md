# One faster server, added to a short pool, made the fleet drive less far

Area: pacing. Status: fixed.

**Found by** a model testing the operator's tools.

**Showed.** In the simulator, 100 robots on 100 slots of a 400 ms model drove 445 m, and 322 m with one more server of
72 ms. On 50 slots, one of 150 ms took them from 189 m to 112.

**Cause.** A robot whose frame found no slow slot skipped to the frame that was ripe for the fast tier, four later.
Every robot did so, and that one slot could take few of them. The slow slots idled meanwhile, which raised their fill to
130%, and so more frames missed.

**Fix.** A robot counts on a faster tier only by a draw: three robots for each call that the tier has room for. The two
fleets now drive 599 and 224 m. With six in place of three, a pool with six fast servers gained nothing. Judging a lost
speed by the booked tier, not the best, changed nothing.

**Test.** `Frames.AreNotAllKeptForOneFastServer`.

**Cost.** None measured.
