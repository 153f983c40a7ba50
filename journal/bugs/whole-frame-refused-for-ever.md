# A whole frame that looked torn was refused while the scene stood still

Area: cameras. Status: fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md).

**Found by** a model testing the clients and connectors.

**How it showed.** A rendered camera's frame shared its end with an earlier one by chance. The robot halted, so the
picture never changed.

**Cause.** The frames that one is held against are the last eight that were taken.

**Fix.** After 30 copies it is taken, if the camera is shown to have no noise, and the shared end makes the same pixels
as it did. Noise is ruled out by that end being in a third frame, at any bit, or by the last frame having come 16
times. Two simpler mends failed. Letting refused frames push the old ones out let a stuck torn frame drive. So did
comparing the levels alone, for about one in 40 of the torn frames that pass the count.

**Test.** `Images.ARenderedFrameThatSharesItsEndByChanceIsTakenOnceTheSceneStandsStill`,
`Images.ATornFrameThatTheCountPassesIsRefusedThoughItsCameraSticks`.

**Cost.** The robot still halts for those 30 frames. With restart markers the pixels prove nothing, so it stands until
the scene changes. That cannot be mended: each part then decodes by itself, so the whole frame and a torn one from a
camera that stuck can be the same bytes, and standing is the safe choice.
`tests/known-bugs/models/still-rendered-frame-refused.py` (before commit 4528e5ff) shows it.
