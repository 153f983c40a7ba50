# Noise of over 0.2 m hid a frozen position

Area: orders. Status: partly fixed.

**Found by** a model that mended the test for frozen positions.

**How it showed.** A position jumped by 0.4 m about one point, and the robot drove on with no end.

**Cause.** Each move of 0.2 m began the count of commands anew.

**Fix.** `Whereabouts` keeps the earlier places too. The position is stuck about one of them if it has turned back four times since,
and the commands have led 2.5 times as far as it has strayed. One correction turns it back only twice. Earlier places are forgotten once the
position has followed the commands for 2 m, or has gone 10 m.

Summing the angles of the position's path, in place of counting reversals, called 2 of 100 sound drives stuck after a correction.
A position that drifts as the robot is told to drive is what a sound localiser gives, so nothing can tell those apart.

**What is left.** A stray position widens the noise while a held robot's commands cannot lead further, which frees it for a while:
`vda/noise-at-rest-unfreezes-position`. Left to try: keep a place stuck until the position has stayed away from it.

**Test.** `Whereabouts.NoNoiseHidesAStuckPosition`, `NoiseSlipAndCorrectionsMakeNoSoundPositionStuck`, `test_nor_does_great_noise_hide_a_stuck_position`.

**Cost.** A blocked robot with a noisy localiser must be moved further than 0.5 m before its position counts again.
