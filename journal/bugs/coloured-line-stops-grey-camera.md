# A thin coloured line on a grey picture stopped a sound robot

Area: cameras. Status: fixed.

**Found by** a model testing a new fix.

**How it showed.** A program drew a red guide line, and all its JPEGs were called torn.

**Cause.** Grey has no noise in its colour, so the line made a column of parts whose colour repeated.

**Fix.** Colour is judged by itself only if seven in eight parts have detail there.

**Test.** `FrozenParts.AColouredLineOnAGreyPictureIsNoFrozenColour`.

**Cost.** None.
