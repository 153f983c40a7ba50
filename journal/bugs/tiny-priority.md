# A priority of 1e-50 got the key's whole weight

Area: pacing. Status: fixed.

**Found by** a model testing the libraries, as a lead. A test confirmed that it was sent as 0, which means none.

**Cause.** It was rounded to a float.

**Fix.** A priority above 0 is at least 1e-9.

**Test.** `TaskTest.ATinyPriorityIsNotTakenForNone`.

**Cost.** None.
