# A stall made a stamped base's wheels dip and jump back, and the audit passed that

Area: bases. Status: fixed.

**Found by** a model that reviewed changes to the audit.

**Showed.** 16 simulated robots that froze as they sent jumped 151 times in 40 s, by up to 0.11 m/s at once.

**Cause.** The controller takes a command that comes after the one before has timed out. The audit judged a command on the very next tick from the command before, and not from the wheels.

**Why no stamp can void such a command.** A stamp gives one time, until which the command is both taken and kept. To be void once the command before has lapsed, that time could be no later than
the lapse. To keep the robot driving, it must be later.

**Fix.** The bridge refuses `cmd_vel_timeout_ms` unless `base_limiter = true` states that the controller has Leash's four rates. The example's limiter had let speeds rise at the brake's
rate, which also broke P4. The lab's base has the new limiter by default. The audit judges every command from the wheels too, and holds a limiter's wheels to the rates.

**Test.** `Bases.WheelsThatDipAndJumpBackBetweenTwoTicksNeedTheLimiter`, `Bases.ALimitersWheelsThatRiseAtTheBrakesRate` and `SettingsTest.StampsCarryDeadlinesOnlyWhereTheyCan`.
The controller itself was not run.

**Cost.** A step in the upgrade. Simulated wheels that ramp drive 1.5% less far, and 2.8% on a slow board: 40 robots, 20 servers, 60 s, seeds 811 to 813.

Checked by a model that did not write it. The proof holds. The limiter is stated, not measured, so a wrong `base_limiter = true` still lets the wheels jump.
