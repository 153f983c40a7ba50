# Checking from outside

## The problem

The guard, the audit and the search were written from one reading of the design. A mistake in that
reading passes all three. So `tools/outside` was written, by a model, from the documents and the
programs' output alone, and judges the exported tables with no shared code.

## Choices

| option | why, or why not |
| --- | --- |
| compare with `report.json` only | It would repeat the audit's mistakes. The report is read last, as a thing to be checked |
| check bounds only | A command inside the envelope can still come from the wrong answer. The judge works out each command from the answer's steps, to 5 µm/s, and each braking row to 2 µm/s |
| trust the relays' and servers' records for credit | They are used, but the faults are a second witness: no plan may name a node that was dead all the while, or start while the disk could not sync |
| one pass in one process | The rules need one robot's rows from all five tables. Lines are grouped by robot and judged in forked workers: 2.6 million commands in about 40 s on four cores of an overloaded machine, in 0.9 GB |

## What it found

No run broke P1 to P4, and every command that reached a motor was in the log. Most findings were robots
that stood still, which no promise forbids, in settings that nothing had been tuned for.

| finding | how it showed |
| --- | --- |
| The log confirmed a command that left late, which the base had discarded | One row in a real run with about a thousand short freezes. The audit let it pass |
| A robot at rest never drove again when plans came as fast as its disk synced: each schedule displaced the last | Waits of 57 s with a 5 ms model, 60 frames a second and a 45 ms sync. Found among drawn fleets |
| A fast model was never asked if under about 240 ms were left for it | No plan at all with `accept_within_ms = 173`, or with a 300 ms camera |
| Pinned robots starved after their servers restarted | Waits over 26 s in 5 of 12 variants |
| After all relays were paused, answers that had queued spoiled the latency estimates | Waits over 15 s in an ample pool, in both real runs and in none of six simulated ones |
| With far more relays than servers, robots and slots did not meet | One robot of three waited all 30 s, with 32 relays |
| `wait_max_s` could not be worked out from the tables | 19.1 s against 18.2 s. Its first mark lay 2 cm from the trip's first row, and a stall fell between them |
| `stops_per_100m` missed a lease that began on a trip's first row, and could be negative | 7 of 3,000 drawn fleets |
| `faults.csv` stamped kills up to 56 ms late, and misnumbered faults sprung at a step | Ticks seemed to be missed before the fault |

Two runs of 120 robots on five virtual machines, at an MTU of 1,500 bytes and one at each expiry, had no
finding in 1.4 million commands. They had partitions (one-way too), four cuts of power to a machine's
real disk, frozen machines, a capped disk and clock steps of up to an hour.

## Wrong guesses in the judge

- It took the base's last row of braking for its speed. The base can come to rest between two rows, and
  a command may follow at once.
- It read `timer.csv`'s time as the waking. It is when the timer was due.
- It expected a drained robot to exit at once. A frozen one does so when it wakes.
- It timed recovery to the next new plan even for a robot that had never lost its lease.
- It expected errors for `[robots]` in place of `[[robots]]`, and for `trip_m = [10]`. Leash reads both
  as they were meant.

## Still open

With 32 relays and one server, a robot can still spend 7 to 10 s on a relay that has no server.

Drawn fleets must drive within 2 s of a fault's end, and a few in a thousand do not. Those looked into
took 2.0 to 2.5 s, for one of two reasons. A lone robot with two frames a second and a model that is
often late or wrong has too few tries. Or the only relay was drained, which takes 2 s when there is
nobody to hand over to, and the judge's clock starts at the fault's stated end. The bound was left as it is.
