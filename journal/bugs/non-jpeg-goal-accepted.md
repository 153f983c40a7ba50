# A goal image that was no JPEG was accepted

Area: cameras. Status: fixed.

**Found by** a model testing the clients and connectors. A PNG, or a JPEG cut inside its header, was queued, and the
route hung on it.

**Cause.** Goals got the cameras' check, which passes other bytes on.

**Fix.** A goal in which no picture is found is refused.

**Test.** `Tasks.OnlyAWholeGoalImageIsTaken`.

**Cost.** A program that gave other formats to a model with `pixels = "jpeg"` must give JPEGs.
