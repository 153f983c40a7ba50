# Two short stalls in one ramp cost a tick

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** Two pauses of 11 ms in one stop lost a tick. The audit and the outside judge had been changed to
excuse that, and two tests were switched off.

**Cause.** After a late command, the rest of a full ramp waited as long on every tick, which used up the room for the
next stall.

**Fix.** No tick waits over 7.7 ms while a [shorter step](../short-steps.md) is to be had. Both excuses are gone.
It came back where a stop had no time to spare: late in an ease, and where the timeout and the ramp filled the 300 ms.
[Both now leave a tick unused](../timeout-bases.md). No stop can absorb stalls without end, and docs/promises.md says how many fit.

**Test.** `BeatTest.TwoStallsOf11MsInOneStopCostNoTick`, unchanged, and
`NoThreeStallsOf12MsCostATickAndThePowerMayFailAfterThem`. `ARampMakesUpForSoLittleJitterThatAStallOf18MsCostsNoTick`
was wrong: it wanted a plan's whole step 9 ms after the last, which P4 forbids, and a shorter one is not durable.
`StallsOfUpTo18MsAllThroughARampCostNoTickAndPutNoneOffForLong` has its stalls, and pins each tick's time as it did.
`JitterThatAddsUpInOneRampLeavesRoomForAStallOf18Ms` has the rest of them in one lease.
`SlowedBeatTest` and `EasedBeatTest.TwoStallsOf11MsLateInAnEaseFromTopSpeedCostNoTick` have the stops with no time to spare.

**Cost.** A stall of over 8.6 ms in a rise ends the lease.
