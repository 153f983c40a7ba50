# A paused base gets old Twist commands afterwards

Area: bases. Status: fixed on a keeper, and an assumption for a base that reads no time.

**Found by** a model testing the ROS bridge.

**How it showed.** A base that takes `Twist` was paused for 2 s at 0.5 m/s, and the robot was stopped meanwhile. 21
moving commands then reached it in a burst, followed by zeros.

**Cause.** They wait in the base's socket. Cyclone counts a lifespan from reception, and a `Twist` has no stamp.

**Why the bridge cannot end it.** Take a command that is sent just after the pause begins. Until then, the bridge has
seen exactly what it would have seen of a sound base, so it must send that command, or it could never drive one. The
packet is then in the base's kernel, where nothing that is sent later can overtake or withdraw it. A handshake for each
command only moves the problem to its last packet. So at least one old command arrives, and only a reader of clocks on
the base's side can drop it. That is what `TwistStamped` is for.

**Options.**

| option | verdict |
| --- | --- |
| Brake once odometry is three gaps late, within 0.1 to 0.2 s (chosen, for `Twist` only) | 11 moving commands, about half of them the brake's ramp. The zeros behind them end the burst. |
| Fall silent instead | Not built. About 5 would arrive, the last at full speed with no zero behind it, so the base would hold it for its whole timeout. |
| Wait for each command's acknowledgement | Not built. DDS cannot say which subscriber is the base, so a slow viewer would stop the robot. |

The bridge also warns at its start. A base whose odometry comes from another process gains nothing from the brake.

**Test.** `Base.BrakesATwistBaseWhoseOdometryIsThreeGapsLate`.

**Cost.** With `Twist`, a gap in odometry of 0.1 s, at 50 Hz, now brakes the robot.

**Ended by [the keeper](../keeper.md).** For a base that reads no time, what is left is an assumption of the promises.
See `test_a_paused_controller_moves_on_no_old_command`. The script `ros/paused-twist-base-gets-old-commands` shows the rest.

Checked by a model that did not write it. The proof holds for one old command. That about 11 arrive is a choice against false stops.
