# A robot's own frames made its relay lose the race

Area: relay choice. Status: fixed.

**Found by** a model shifting the camera's phase in a test. Behind fair queues, the robot left a sound relay at 7 phases of 60.

**Cause.** No round starts while a frame fills the link, but for parts that was known only from the first receipt. A round that began just
after a frame was lost, and with the camera in step, so were seven.

**Fix.** The link counts as filled from the moment the frame leaves. No phase of the 60 moves it.

**Test.** `Paths.ARoundThatWouldWaitBehindAFrameIsNotRun`.

**Cost.** A relay that dies just as a frame leaves in parts is left up to 60 ms later.

**Later.** Where a frame takes over 0.2 s to cross fair queues, heartbeats wait behind it for longer than the robot allows, and its relay
seems dead. With 24 kB frames, one simulated robot moved 15 times in 200 s at 1 Mbit/s and kept 93% of its speed. At 0.25 Mbit/s, where no
frame is in time, it moved 173 times. A relay that is taking a slow frame now says so. Test: `Paths.ASlowRadioWithFairQueuesMovesNobody`.
