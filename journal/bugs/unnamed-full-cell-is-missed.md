# Status misses a full radio cell if robots name no cell

Area: status. Status: open.

**Found by** a model reading the manual.

**How it showed.** Two of seven robots shared 0.5 Mbit/s. Status named them as creeping or without plans, and did not find the radio full.

**Cause.** Robots that name no cell are booked as one cell, which counts as full only if most of their frames queue.

**Fix.** None yet. [Two ways](../stated-limits.md#the-check) are untried.

**Test.** `tests/known-bugs/stress/unnamed-full-cell-is-missed.py`, which is expected to fail.
