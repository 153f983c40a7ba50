# A stuck camera passed with each new Huffman table

Area: cameras. Status: fixed.

**Found by** a model testing cameras and bases.

**How it showed.** Under a drawn clock and `optimize=True`, a stopped robot set off again for up to 0.4 m.

**Cause.** Coded bits were compared, and the clock changes the tables.

**Fix.** [Parts of the decoded blocks are compared](../frozen-parts.md), by their place in the picture.

**Test.** `FrozenParts.AStuckDimPictureIsSeenThoughAClockChangesItsTables`.

**Cost.** The robot decodes the coefficients of each of a sensor's JPEGs.
