# One old message let the next pass as new

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** A `stopPause` that was four hours old ended a pause, and the robot drove 2.9 m.

**Cause.** A refused message joined those that were kept, and lowered the date that others had to beat. That was the way out for a
clock that had been set back.

**Fix.** A message that is refused by its date is not kept, and the mark is the median. The way out now takes evidence: a date
within 5 s of the robot's clock. The same holds after the list is lost.

**Test.** `Vehicle.NoRunOfOldMessagesEndsAPause`.

**Cost.** If a fleet manager's clock is set back and the robot's disagrees, only pauses are obeyed until a clock is mended.
