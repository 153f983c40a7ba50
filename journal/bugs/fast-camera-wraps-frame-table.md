# A very fast camera wraps the robot's table of frames

Area: cameras. Status: fixed.

**Found by** a model testing the wire. At 400 frames a second every plan of a 330 ms model was refused as
`unknown_frame`, and status blamed the model.

**Cause.** The gate gave each of its 128 places to a frame, whether or not that frame was sent.

**Fix.** Only a frame that is sent takes a place. The robot sends no two that were captured under 4 ms apart, so the
table always covers the 500 ms in which a plan may start.

**Test.** `GateTest.FramesThatAreNotSentPushNoneOut`, `RobotTest.DrivesOnOldFramesHoweverFastItsCamera`.

**Cost.** `uplink = "all"` sends at most 250 frames a second.
