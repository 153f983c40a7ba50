# An overstated `base_timeout_ms` lets a short freeze jerk the wheels

Area: bases. Status: open, and no fix is possible.

**Found by** a model testing motor bases.

**Showed.** The config stated 150 ms, and the base braked after 50. After a freeze of 100 ms at 0.5 m/s, the brake's first command sped its wheels up.

**Cause.** Leash takes the stated timeout for the time that the base keeps to a command.

**Why no fix is possible.** Take a second base whose timeout really is 150 ms, and the same freeze. At the first tick after it, the first base's wheels are at 0.3 m/s or less, and the second's at 0.5.
Leash has the same input from both: neither is at rest, and odometry may be 200 ms behind, or absent. No command is within one step, 0.08 m/s, of both speeds.
Silence would suit the first base. But the second would then drive on through a local stop, whose ramp P3 begins on the next tick.

Later odometry shows a dip of 5 mm, as any bump does. So the timeout has to be measured: [`leash base-test`](../base-test.md) does that.

Checked by a model that did not write it, by reading. It holds where odometry is late or absent, and a local stop comes during the freeze. Prompt odometry would
tell the two bases apart, and using it is untried.

**Test.** `tests/known-bugs/bases/overstated-timeout-jerks-wheels.py`, which is expected to fail.
