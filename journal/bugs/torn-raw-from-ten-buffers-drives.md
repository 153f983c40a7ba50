# Torn raw pictures from ten buffers drove on

Area: cameras. Status: fixed.

**Found by** a model testing cameras and bases.

**How it showed.** A robot drove 3.0 m in 6 s while two fifths of each buffer were frozen.

**Cause.** A repeated row was sought only in the last eight pictures.

**Fix.** One row is sought in the last 32, and two in the last 1,024. So is a strip down one side.

**Test.** `RawFrames.OldRowsOrColumnsAreSeenInAnyOfADriversBuffers`.

**Cost.** None.
