# A stuck camera that kept stamping its last picture drove a robot 5 m

Area: cameras. Status: fixed.

**Found by** a model reading the filter, and shown with real processes.

**Cause.** An exact copy of the last frame skipped every check, to spare still rendered scenes.

**Fix.** The config says whether a camera is rendered, and a sensor's frames never repeat. See [whole-pictures.md](../whole-pictures.md).

A clock that was drawn over more than eight old buffers still drove. Frames are now compared by samples from all over.

Raw pictures were compared by whole rows, so a stuck one drove at full speed if four columns changed, as under a clock that is drawn down one side. Quarters of rows are now compared too.

**Test.** `tests/real/cameras`, `RawFrames.AStuckPictureIsSeenWhereverAClockIsDrawn`, and `Images.ASensorThatIsStuckFromItsFirstFrameGivesNone`.

**Cost.** One frame at each start.
