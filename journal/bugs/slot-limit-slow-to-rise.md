# A slot limit that fell wrongly took 1,200 calls to rise

Area: models. Status: fixed.

**Found by** a model reading the known issues. A test confirmed it.

**Cause.** The wait before a try grew with the evidence against more slots, up to 40 calls for each of 30 units.

**Fix.** It is at most 200 calls, and doubles only with each try that fails, three times. Not mended: a model that runs
4 of 16 calls and drops late ones may still be given too many.

**Test.** `SlotLimit.ALimitThatFellWronglyIsSoonTriedAgain`.

**Cost.** A serial model is tried with two calls more often, at first.
