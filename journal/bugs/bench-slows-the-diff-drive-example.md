# The bench test took a third off the example's speed, and gave no reason

Area: bases. Status: fixed.

**Found by** a model that compared Leash with the standards.

**How it showed.** It advised a `max_speed` of 0.64 to 0.70 for ideal wheels.

**Cause.** The example averaged odometry over 100 ms, and the test counts that tail as braking.

**Fix.** The example's window is 2. A lowered speed comes with a word about filters, and a lowered brake reminds a stamped base's
owner of its limiter.

**Test.** `BenchTest.SaysThatAFilterMayBeWhyItLowersASpeed`.
