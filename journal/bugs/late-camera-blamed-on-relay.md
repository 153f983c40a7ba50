# `log at` named only the relay for a late camera

Area: logs. Status: fixed.

**Found by** a model testing the logs. Robots whose frames came 390 to 440 ms old stood, and their logs said that the relay "gives no cause".

**Cause.** The robot knew its frames' age, and did not log that.

**Fix.** A hindrance or a lapse carries the camera's lag, if the lag is over half of `accept_within_ms`. The relay may still give no cause for such a robot.

**Test.** `At.NamesALateCameraOfWhoseFramesNoPlanComes`.
