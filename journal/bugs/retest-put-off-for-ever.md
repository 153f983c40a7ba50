# A failed batch now and then put off the largest size's retest

Area: batches. Status: fixed.

**Found by** a model testing servers and models. With one small batch failing every 15 s, 8 rows were never tested
again.

**Cause.** Any trial that passed renewed the proof, and only one doubt was kept.

**Fix.** Only the largest size renews it, and every doubted size is kept.

**Test.** `Batches.OfTheLargestSizeAreRetestedThoughSmallOnesFail`.

**Cost.** None.
