# A steered robot's factsheet said `DIFF`

Area: orders. Status: fixed.

**Found by** a model that compared Leash with the standards.

**How it showed.** A fleet manager could plan turns on the spot (also `steered-factsheet-says-diff`).

**Cause.** The word was a constant.

**Fix.** With `min_turn_radius_m`, it is `THREEWHEEL`.

**Test.** `Factsheet.TellsASteeredRobotFromADifferentialOne`.
