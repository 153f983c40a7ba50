# A mark with no clip was not listed

Area: logs. Status: fixed.

**Found by** a model testing the logs. The mark came 10.5 s after another, when the budget was spent.

**Cause.** Any mark within a second of a clip counted as filmed.

**Fix.** Each incident of a clip strikes out only its own mark, by boot, note and time.

**Test.** `Folders.TheListHasAMarkThatGotNoClipJustAfterAnothersClip`.
