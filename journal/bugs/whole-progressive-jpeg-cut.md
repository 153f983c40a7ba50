# Leash cuts the end off a whole progressive JPEG, and then refuses it as cut

**Found by** a model testing the clients and connectors.

**Showed.** Plain use. A goal image (or frame) is a whole progressive JPEG whose last scan ends in eight equal bytes:
here a gradient, straight from libjpeg. Of 780 drawn pictures, about 230 of them progressive, 8 were refused, all
progressive gradients or stripes. Photographs were not tried, and should seldom do it. The task is accepted, and the
robot drives 0.00 m in 10 s. The server says "Corrupt JPEG data: premature end of data segment" of a sound file.

**Cause.** `src/jpeg/picture.cpp:141-145` takes any run at the end of a progressive scan for padding, and keeps four
bytes of it, even when the end marker follows. `FrameFilter::clean` then replaces the image by that.

**Fix.** None yet. To try: Decode it whole first, and judge the run by whether the decoder needed it and ended with it.

**Test.** `tests/known-bugs/models/whole-progressive-jpeg-cut.py`, which is expected to fail.
