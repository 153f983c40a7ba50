# Two short stalls in one ramp cost a tick

**Found by** a model testing the latest fixes.

**How it showed.** Two pauses of 11 ms in one stop lost a tick. The audit and the outside judge had been changed to
excuse that, and two tests were switched off.

**Cause.** After a late command, the rest of a full ramp waited as long on every tick, which used up the room for the
next stall.

**Fix.** No tick waits over 7.7 ms while a [shorter step](../short-steps.md) is to be had. Both excuses are gone.
**Still open** where a stop has no time to spare: late in an ease that needs the full rate, where the timeout and the ramp fill the 300 ms, or after
three stalls. There a tick also waits for over 7.7 ms. The outside judge had lost that rule, and now waives it only in such stops.

**Test.** `BeatTest.TwoStallsOf11MsInOneStopCostNoTick`, unchanged, and
`NoThreeStallsOf12MsCostATickAndThePowerMayFailAfterThem`. `ARampMakesUpForSoLittleJitterThatAStallOf18MsCostsNoTick`
was wrong: it wanted a plan's whole step 9 ms after the last, which P4 forbids, and a shorter one is not durable.
`StallsOfUpTo18MsAllThroughARampCostNoTickAndPutNoneOffForLong` has its stalls, and pins each tick's time as it did.
`JitterThatAddsUpInOneRampLeavesRoomForAStallOf18Ms` has the rest of them in one lease.
`tests/known-bugs/suites/stalls-in-a-stop-with-no-spare.py` and `stalls-late-in-an-ease.py` show what is left.

**Cost.** A stall of over 8.6 ms in a rise ends the lease.
