# A tick on a stamped base waits for 8.1 ms

Area: guard. Status: fixed.

**Found by** the outside check's `stalled` fleets, at seed 4095: about one fleet in 300. P4 lets a tick wait for 7.7 ms. No tick was lost, and no step was too hard.

**Cause.** After a stall, the guard chose a short braking step and held it until the lease's expiry. The loop woke 80 µs after that, and decided again.
By then a stamped base might have braked by itself for its whole lag, so the guard chose a longer step, and had to wait for that too.

**Fix.** On a base with a lag, the short step is due 0.9 ms before the expiry, which is the jitter that the loop allows for. A step that its rate allows only
within that 0.9 ms has less margin. A host that wakes later still makes the guard choose again.

**Test.** `StampedGap.AShortStepStillDoesIfItsTickWakesALittleLate`.
