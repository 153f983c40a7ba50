# After a stall had ended an ease, a second short one cost a tick

Area: guard. Status: fixed.

**Found by** a model running the search, on seed 910284.

**How it showed.** A pause made a command of an eased stop 17 ms late. The full brake that followed stayed as late, and
a pause of 9.5 ms cost a tick.

**Cause.** No step could be shortened once an ease had begun, though the full brake was by then well ahead of it.

**Fix.** Such a step may be short as long as it is no faster than the ease would have been.

A model that compared the judges with 0.3.0's then found ticks that waited 14 ms, where there was no room to ease and the tail was
the full brake. Such a tail no longer counts as an ease (`NoRoomToEaseTest`, and the outside check's rule of 7.7 ms).

**Test.** `EasedBeatTest.NoTwoStallsOf12MsInAnEaseFromHalfSpeedCostATick`,
`EasedTest.OnceTheEaseHasBegunNoShortenedStepFallsBehindIt`, which replaces a test of the old rule.

**Cost.** None.
