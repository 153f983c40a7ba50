# A slow radio moved its robot to a nearer, worse relay

Area: relay choice. Status: fixed.

**Found by** a model reading the [race of frames](../three-reasons.md). The standby was 40 ms nearer to the robot, and 120 ms further from the
server. When the robot's own radio delayed frames, it moved 15 times in 30 s.

**Cause.** The standby won each round by its distance. The race of heartbeats, which counts the way to the servers, then sent the robot back.

**Fix.** A nearer standby's answer counts as later by the difference in round trips.

**Test.** `Paths.ASlowRadioMovesNobodyToARelayThatIsNearerButFarFromTheServers`.
