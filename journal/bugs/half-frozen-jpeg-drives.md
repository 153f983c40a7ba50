# A JPEG whose lowest quarter had frozen drove on

Area: cameras. Status: fixed.

**Found by** a model testing cameras and bases.

**How it showed.** A robot drove 3.0 m in 6 s on a floor that had frozen before the encoding.

**Cause.** Old bytes were sought at the same offset, but the live rows move every later bit.

**Fix.** [Parts of the decoded blocks are compared](../frozen-parts.md), by their place in the picture.

**Test.** `FrozenParts.AQuarterOfAJpegIsSeenWhereverItLies`.

**Cost.** A fixed, detailed overlay on an eighth of the picture now stops a robot.
