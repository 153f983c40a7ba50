# Ticks that were skipped with no witness (not reproduced)

**Found by** earlier runs: three fleets in the same 0.2 s, runs whose records were lost, and one boot in 900.

**Tried.** A robot on the library was booted 1,790 times, eight at once on one core of a busy machine, with real-time
priority. None skipped one of its first six ticks, and the latest was 5.6 ms late, beside a stall of 4.7 ms. The fleets
were not run again, and their cause is still unknown.
