# A batch trial had no deadline

Area: batches. Status: fixed.

**Found by** a model checking a fleet's recovery.

**How it showed.** A slow trial held a slot for 10 s, where a real call would have been given up.

**Cause.** Trials were never cancelled, and a model that takes a budget was given the whole timeout.

**Fix.** Every trial but a size's first has a budget of 2 s. One that is given up is made once more before it counts as
failed. A model that can neither cancel nor heed a budget still holds its slot, as it does in a real call.

**Test.** `BatchTest.ARetestThatTakesTooLongGivesItsSlotBack`.

**Cost.** None.
