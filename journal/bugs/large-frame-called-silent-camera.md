# Frames that were too large were called a silent camera

Area: orders. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** With a goal image that took frames over 512 KiB, status blamed a sound camera.

**Cause.** The pilot never heard of such a frame.

**Fix.** It does, and halts with `frames_too_large`.

**Test.** `test_frames_that_are_too_large_are_not_called_a_silent_camera`.
