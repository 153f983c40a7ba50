# Noise of over 0.2 m hid a frozen position

Area: orders. Status: fixed.

**Found by** a model that mended the test for frozen positions.

**How it showed.** A position jumped by 0.4 m about one point, and the robot drove on with no end.

**Cause.** Each move of 0.2 m began the count of commands anew.

**Fix.** `Whereabouts` keeps the earlier places too. The position is stuck about one of them if it has turned back four times since,
and the commands have led 2.5 times as far as it has strayed. One correction turns it back only twice. Earlier places are forgotten once the
position has followed the commands for 2 m, or has gone 10 m.

Summing the angles of the position's path, in place of counting reversals, called 2 of 100 sound drives stuck after a correction.
A position that drifts as the robot is told to drive is what a sound localiser gives, so nothing can tell those apart.

**At rest.** A model that tested that fix freed a held robot with single stray positions. They widened the noise, while the commands could lead no further.
So a robot that stops with a stuck position keeps what it drove unseen, until the position has stayed beyond that place's noise for a second.
Meanwhile its radius grows by as much as the position strays. A longer stray is all that a correction would show, so it passes for one.

This begins only at rest. What the robot then drives adds to its radius, and not to the distance that ends a VDA 5050 order, since a sound
localiser that gives a position each second looks stuck between two of them. With a fixed radius, noise let the robot off once, and it drove 1 m.

**Test.** `Whereabouts.NoNoiseHidesAStuckPosition`, `StrayPositionsFreeNoRobotThatStandsWithAStuckOne`, `NoiseSlipAndCorrectionsMakeNoSoundPositionStuck`, `test_nor_does_great_noise_hide_a_stuck_position`.

**Cost.** A blocked robot with a noisy localiser must be moved further than 0.5 m before its position counts again. It then waits a second more.

A false alarm at rest also lasts longer. Each row had 100 simulated drives of 30 legs at 1 m/s, with a sound localiser and noise of 0, 5 and 20 cm.

| new positions a second | largest radius, before and after | drives that ended stuck, of 300, before and after |
| --- | --- | --- |
| 17 | 1.0 m, 2.6 m | 0, 0 |
| 2 | 2.8 m, 5.0 m | 0, 4 |
| 1 | 3.4 m, 5.4 m | 2, 11 |

Such a robot drives on and is cleared, unless an area is within that radius, or a fleet manager's 2 m were passed.
