# A second version, or a dropped answer, freed a robot that had lost its path

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A steered robot that had been stopped on too tight a curve drove on under its fallback, and strayed by 3 m. One answer of NaNs freed it too.

**Cause.** The count of how far the path had slipped began anew for each version, at each change of pin, and at any path that seemed within reach, though that path was then dropped.

**Fix.** A version goes on from the count of the last one whose plan was sent, unless its own path is lost. A first fix took any version that had answered, and a late pin's answers then kept the count at zero. Only a new task starts it anew. A path counts only after it has passed the other checks.

**Test.** `test_nor_does_its_fallback_lead_it_further_off_that_curve`, whose robot strayed by 1.2 m, and the `LostPath` tests.
