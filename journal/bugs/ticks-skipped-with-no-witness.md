# Ticks that were skipped with no witness (not reproduced)

Area: guard. Status: not reproduced.

**Found by** earlier runs: three fleets in the same 0.2 s, runs whose records were lost, and one boot in 900.

**Tried.** A robot on the library was booted 1,790 times, eight at once on one core of a busy machine, with real-time
priority. None skipped one of its first six ticks, and the latest was 5.6 ms late, beside a stall of 4.7 ms.

The fleets were run again on a smaller scale, on a virtual machine that other work kept overloaded:

| run | commands | ticks missed | with no late timer |
| --- | --- | --- | --- |
| three fleets of 20 at once, a core each, 180 s | 545,000 | 124 | 0 |
| 60 robots on three cores, beside 12 busy loops, 40 s | 125,000 | 0 | 0 |
| the same with no real-time priority | 124,000 | 15 | 6 |

So only a robot with no priority reproduced it, and the five that the report named were in a boot's first two ticks. A deployed robot now
refuses to start so. Whether the earlier runs lacked it is not known, and the three fleets' cause is still unknown.
