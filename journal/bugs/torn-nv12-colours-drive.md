# An `nv12` picture with frozen colours drove on

Area: cameras. Status: fixed.

**Found by** a model testing cameras and bases.

**How it showed.** A robot drove 3.0 m in 6 s after the second plane had frozen.

**Cause.** Only rows of the first plane were compared.

**Fix.** The second plane has rows of its own in the print. Flat colour does not count.

**Test.** `RawFrames.FrozenColoursAreSeenAndFlatOnesPass`.

**Cost.** None.
