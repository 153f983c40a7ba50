# The bench test printed a config that the base could not keep

Area: bases. Status: fixed.

The test had only been tried on wheels that brake at a constant rate, with honest odometry. These bases, in virtual time, each got a config and exit status 0.
P3 needs a stop within 300 ms.

| the base | the advice | the truth | the rule now |
| --- | --- | --- | --- |
| brakes less as it slows, as shorted windings do | a lower top speed | a stop from that speed took up to 443 ms | A speed that is lowered for a late stop is tried, until a stop is in time. |
| ramps down in 400 ms from any speed | 0.63 m/s | no speed suits | The same. Below 5% of the stated speed the test gives up. |
| stamps odometry by a clock that is 70 ms behind | `base_timeout_ms = 50` | 120 | The least age of readings on arrival is added to their stamps, since a delay and a clock's error look alike. |
| has encoders that read 12% high | too strong a brake | 326 ms | A fall starts from no more than the commanded speed. |
| ignores deadlines, times out after 150 ms, and rises slowly | no `base_timeout_ms` | it drives 110 ms past each deadline | Only the lag at the start of a straight rise excuses a late brake. The lag half way up did before. |
| is steered, with a weak `turn_brake` | brakes that the robot refused | | `brake` is lowered to suit the radius. |

One false reading of zero also ended a fall, so that a stop of 550 ms counted as 150. Rest is now where the wheels stay at rest. The test waits 200 ms for that. With 60 ms, odometry that lagged
behind a `MotorBase`'s `at_rest()` spoilt every trial.

## How far it holds

2,400 random bases had constant or fading brakes, and odometry with noise, steps of 0.02 m/s, a mean over up to 100 ms, or a delay of 60 ms. The encoders were quiet at rest.
From the advised speeds the longest stop took 301 ms, and no advised timeout was over 2 ms too short. The price is refusals, mostly for a timeout that seems to vary.

| standard deviation of the noise | refused, of 800 |
| --- | --- |
| 0 | 6 |
| 0.005 m/s | 88 |
| 0.02 m/s | 266 |

A first mend followed the tail below the noise for as long as the readings fell. That still passed stops of 409 ms. The test now looks at whether the encoders are quiet at rest, and if so believes any reading over 1% of the speed.
A wider tolerance for a noisy base's timeout was weighed and not built, since it would pass timeouts that do vary.
