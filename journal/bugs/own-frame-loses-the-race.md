# A robot's own frames made its relay lose the race

**Found by** a model shifting the camera's phase in a test. Behind fair queues, the robot left a sound relay at 7 phases of 60.

**Cause.** No round starts while a frame fills the link, but for parts that was known only from the first receipt. A round that began just
after a frame was lost, and with the camera in step, so were seven.

**Fix.** The link counts as filled from the moment the frame leaves. No phase of the 60 moves it.

**Test.** `Paths.ARoundThatWouldWaitBehindAFrameIsNotRun`.

**Cost.** A relay that dies just as a frame leaves in parts is left up to 60 ms later.
