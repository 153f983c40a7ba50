# `log at` blamed the camera for frames that were too large

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** It said that the camera gave no fresh frame, while `halt()` said `frames_too_large`.

**Cause.** The record of a lease's end knew only of frames that had been taken.

**Fix.** That record has `oversized_ms` in place of the camera's gap, if such a frame came after the lease's own. An older reader
then names no camera.

**Test.** `test_frames_that_are_too_large_are_not_called_a_silent_camera`.
