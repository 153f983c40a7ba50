# The audit blamed the robot for a tick that a stop had no room for

Area: audit. Status: fixed.

**Found by** the search's seed 68, and then by real robots on a machine that lost half its time in stalls of under 8 ms.

**How it showed.** "Tick 872 was skipped", in mid-brake, with one stall of 11.3 ms beside it.

**Cause.** Stalls of 39 and 17 ms earlier in that stop had used up the 20 ms by which smaller steps may lengthen it. The remaining steps were due 12.1 ms into their ticks, and the third stall
began at 11.5 ms. The robot did what [P4](../../docs/promises.md#what-they-assume) says: a sooner step is a jerk, and a smaller one breaks P3. The audit knew only the rule of 12 ms, and not its stated condition.
On a base that only knows a timeout, the same shows as a command that is withheld.

**Fix.** In a brake, a stall within the tick excuses it once that stop's stalls pass those that P4 says fit: 36 ms, or 24 ms. On a real host the timers see every processor's stalls, so the robot's own commands must be as far behind. The guard is unchanged.
Letting a slow robot's stop grow by more than 20 ms would save such ticks, but that changes P3.

Each of 40 simulated robots made 40 stops, with random stalls in each:

| base | stalls in a stop | ticks missed | blamed before |
| --- | --- | --- | --- |
| timeout | two of 8 to 12 ms | 0 | 0 |
| deadlines; stamped | three of 8 to 12 ms | 0; 0 | 0; 0 |
| timeout | four of 8 to 19.5 ms | 337 | 13 |
| deadlines | six of 8 to 19.9 ms | 494 | 14 |

**Test.** `StallsInOneStop.CostATickOnlyPastThoseThatFitAndThenBreakNoPromise`, and `Bounded.OnlyMoreStallsThanAStopHasRoomForExcuseATickOfIt`.

## A missed tick in a log, which was another thing

One real robot's log, from a host with a load of 117, failed `leash audit` with a missed tick. No tick had been skipped: the log has one late command. The stand-in controller, a Python thread
of ordinary priority, noted that command 19.7 ms into its tick, too late for the robot to see it taken. Whether the write or the read was late is not on record. An audit of logs alone excuses nothing, and its finding
named only the host. It now says that a command was late, and names the controller too.
