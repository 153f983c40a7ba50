# A speed limit that jittered at 5 Hz stopped the robot every two seconds

Area: networks. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** At expiry 1,500, a limit of 0.5 m/s that moved by 1% five times a second gave 0.34 to 0.40 m/s, and up
to 19 full stops in 30 s.

**Cause.** Plans left room only after three falls in one second. Slower jitter seldom had three, so plans ran at the very
limit, and the next fall ended them.

**Fix.** Falls to within 5% of the present limit are remembered for ten seconds. The room that they ask for shrinks once
they cease.

**Test.** `MovingLimitTest.OneThatJittersOnlyAFewTimesASecondCostsLittleToo`, and
`OneThatHasStoppedFallingIsSoonFollowedClosely`.

**Cost.** After jitter, a rise of under 5% takes up to ten seconds to be used.
