# Ticks that were skipped with no witness

Area: guard. Status: open.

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
**A wrong guess** was that the kernel's moving of pages held the threads up, which no bare timer would show. A sixth test failed so while no page was moved.

**That sixth kept its records.** The host took about 8% of the cores. The robot's tick was due at 3.903 s, and from 3.900 to 3.928 s some core's timer was late without a break: by 3.0, 2.5, 2.4, 2.4, 7.6, 4.6 and 6.3 ms.
The audit excuses a tick only beside one stall of 8 ms. So the host is the likely cause, in pieces that are each too short to count. It is not proved, since the records name neither a timer's core nor the robot's.

**The stalls took turns.** That test had two cores, and each stall began as the one before it ended, on the other core. The host may have run both on one core of its own. The kernel then hands a waiting
thread to the core that looks idle, which is the one that has just been stopped. Two other robots ticked through the same 28 ms. A tick thread that was itself slow, and moved from core to core, would leave the same marks.
So the thread was timed from inside, in 135 runs of the fleets' tests while the host took 2% of the cores. Outside the scenarios' pauses, 14 ticks ended over 11 ms late. All 14 had woken late, and none spent 1 ms on its work.

| option | why it was or was not taken |
| --- | --- |
| Add up the stalls of the robot's own core | This was the first plan. But a thread that is handed to and fro has no core of its own. |
| Excuse a tick if all cores' stalls fill it | With 32 cores of which 8% are taken, some core is stalled 93% of the time. It would excuse nearly any tick. |
| **Keep the breach, and say that it is in doubt** | Nothing passes that failed before. `leash run` still exits with 1, and a test's trial is void. |

A tick is in doubt if timers lost over 12 ms around it, in pieces under 8 ms. That is the one case in which the witness looks at a trial's output to void it. Its own timers wake every 3 ms, and cannot see such pieces.
A tick that blocks by itself would also do so away from stalls, and that still fails any trial. One that always did so amid stalls would leave its tests with no verdict, which fails `./dev test all`.

**A gap, found by reading.** The audit's timers have the tick's own priority, so a tick that spins can delay them and pass for a stall. Timers of a higher priority were not tried.
