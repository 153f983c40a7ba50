# One old stamp readmitted a camera whose clock was ahead

Area: cameras. Status: fixed.

**Found by** a model testing a new fix.

**How it showed.** A camera was refused for a lead of 200 ms. After one stamp out of order, its late frames drove for up to 595 ms.

**Cause.** Any fall of the stamps, and any forward step of the robot's clock, passed for the mend.

**Fix.** The lead ends only by a step of about its own size. If the stamps rise again within 5 s, the lead is back.

**Test.** `StampClockTest.AGreatLeadOutlastsAnOldStampAndASmallStep`.

**Cost.** None.
