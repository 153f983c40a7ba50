# Noise hid a frozen position, and areas never looked for one

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** With 0.1 mm of noise, a robot drove 6 m past its base.

**Cause.** The route took any change of position for movement. `Whereabouts` had no such test.

**Fix.** `Whereabouts` has the one rule. A position is frozen if it stays within 0.2 m while the reckoned commands lead 0.5 m
away. Areas then widen by all that was driven, and an order is stuck after 2 m. The sum of speeds alone would call a robot frozen
that shuffles at a shelf. Noise of over 0.2 m is [another bug](great-noise-hides-frozen-position.md).

**Test.** `Whereabouts.GrowWhileThePositionIsStuckButNotWhileTheRobotOnlyShuffles`,
`test_a_position_that_is_stuck_but_for_its_noise_ends_the_order`.

**Cost.** A robot whose wheels are blocked near a held area comes under that hold.
