# Two clock steps in one segment hid the drive between them

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** `log at` and a windowed export found nothing at times that the whole export listed.

**Cause.** A segment was skipped by the clocks at its two ends alone.

**Fix.** Each recap lists the wall clocks of the segment before it. A segment is skipped only if none of those fits.
With no such list, it is read.

**Test.** `At.FindsTheTimesBetweenTwoStepsInOneSegment`.

**Cost.** `log at` and windows read the whole of a log of 0.3.0 or before, as `verify` does.
