# A link that was quicker than ever brought a step too soon

Area: bases. Status: fixed on a keeper, and an assumption for a base that reads no time.

**Found by** a model testing the latest fixes.

**How it showed.** A link of 2.7 ms took 0.1 for one command of a rise, which came 2.6 ms too soon.

**Cause.** The loop takes each command to be on its way for at least as long as the quickest was.

**Fix.** A step that speeds up now allows for the link being up to 4 ms quicker, and schedules leave that slack. A step
that slows does not. The same margin would lengthen each stop on a steady link by 20 ms, use up the room for stalls, and
lose a tick in each full stop where a timeout leaves nothing to spare.

That was then tried. The closest pair came 0.7 ms too soon and not 2.6, which P4 allows. But on a steady link of 3 ms, with no
fault at all, each step of a stop from 0.72 m/s ran 2.2 ms later than the last, and the eighth was late in 8 of 8 stops. It was undone.

No timing can do better. A sender learns that the link was quick only after the command has arrived, so on a link of 2.7 ms it
must leave 21.7 ms for each whole step, or brake 8% more gently in every stop. That takes the default ramp from 250 ms to 271,
and P3 allows 260.

**Test.** `MotorLoopTest.ALinkThatIsQuickerThanEverCrowdsNoCommandsOfARise`.

**Cost.** On a link of 2.7 ms a robot accelerates 9% more gently, and on one of 4 ms or more, 16%.

**Ended by [the keeper](../keeper.md).** For a base that reads no time, what is left is an assumption of the promises.
See `test_a_link_that_quickens_crowds_no_step`.
