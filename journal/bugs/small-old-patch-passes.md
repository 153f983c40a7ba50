# An old start, or a few old bytes, passed for a whole JPEG

Area: cameras. Status: fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md).

**Found by** a model testing servers and models.

**How it showed.** Under 384 bytes of an earlier frame in the middle, or any number at the start, were left to the
count of blocks, which passes some.

**Cause.** A scene with no noise shares just such bytes with its last frame, so they were not looked for.

**Fix.** A camera whose last 16 frames shared nothing has noise. A frame of it that shares 64 aligned bytes of detail
with one of the last eight is dropped. **Part of this is still open, and cannot be mended.** A JPEG has no checksum,
and an old start on a new end is, byte for byte, what a rendered scene gives when its top comes to rest. So the second
such frame in a row is taken, as is any from a camera that has not shown its noise. Refusing it for
longer is no mend: a rendered scene that moved everywhere and then rests at its top gives the same bytes for ever.

**Test.** `Images.AnOldStartOrASmallOldPatchIsFoundOnceTheSensorHasShownItsNoise`.
`tests/known-bugs/models/old-start-passes.py` and `old-patch-passes.py` (before commit 4528e5ff) show the rest.

**Cost.** A rendered camera loses one frame when part of its scene comes to rest.
