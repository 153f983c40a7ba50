# JPEGs with an old frame's bytes drove

Area: cameras. Status: fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md).

**Found by** a model testing servers and models. If the picture's bottom was plain, a frame that ended in the last one's
bytes hid an obstacle from up to 27 of 140 plans. Old bytes in the middle were a known issue.

**Cause.** Only the last 256 bytes were compared.

**Fix.** Every 256 bytes with detail are compared with the same place in the last eight frames. A match refuses the
frame if over 256 bytes before it differ. Smaller patches and old starts have [a rule of their own](small-old-patch-passes.md).

**Test.** `Images.AnEarlierFramesBytesAreFoundAboveAPlainBottomAndInTheMiddle`.

**Cost.** A rendered scene with no noise loses a few more frames to chance.
