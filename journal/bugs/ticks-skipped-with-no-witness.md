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

**Seen again** in two whole runs of the tests, beside sanitizers' builds and on a host that stalled: five tests, with one to four ticks each. One robot lost its first three. No code of the tick had changed since a run that passed.
The tests had deleted their records, and now keep them when they fail. Thirty fleets of six, half of them on 7f75f6b3, then missed 181 ticks under the same load, and a late timer excused every one.
One guess is not tested: that machine's kernel had moved 22 million pages to compact its memory, and a thread that waits for a moved page holds up no bare timer.
