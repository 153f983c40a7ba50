# The search for faults

## The problem

Hand-written fault tests hold the cases that someone thought of. The breaks that matter here lie in
microseconds, such as a freeze between reading the clock and writing to the motors, or in what a
relay has learnt and cannot unlearn.

## The design

- A trial is a plain scenario file, so a failure can be replayed, shrunk and edited.
- Faults can lie in wait for a step of accepting a plan. Faults timed by the clock almost never hit one.
- A fleet that stands still keeps every promise, so each trial also checks recovery.
- Small fleets get no lasting loss or latency tail: bad luck would look like a failure to recover.

## Does it see anything?

Thirteen bugs were planted, one at a time, and each was given 200 trials.

| planted bug | trials that failed | | planted bug | trials that failed |
| --- | --- | --- | --- | --- |
| no sync | 51 | | no check of order | 31 |
| drives on after a freeze | 75 | | no check of the checksum | 15 |
| starts before the base is at rest | 56 | | no check of the envelope | 4 |
| no check of the starting speed | 22 | | no check of age at the start | 2 |
| no check of epoch or link | 0, then 78 | | a failed sync counts as good | 0, then 16 |
| ignores the local stop | 0, then 27 | | ignores a late send | 0, then 1 |
| ignores a new instruction | 0, then 184 | | | |

Five were missed at first. The audit judges only the five promises, so the search gained checks of
the local stop and the instruction. Only a power cut shows what a robot did on a failing disk, so the
two now come together. The epoch is checked twice, and the first mutant had removed one check. A late
send began to matter when commands got a deadline of their own.

## What it found

| bug | root cause | state |
| --- | --- | --- |
| P4: a jump of up to 0.17 m/s | A tick frozen for 21 ms between its clock and the motors was still valid, though the base had been braking. One deadline served as both "accept by" and "hold until". | fixed: `accept_by` |
| The whole fleet stops for good after a relay's pause of 0.85 s, or stays at half pace after a slow network | Late answers were learnt as the servers' latency. Every frame then looked hopeless, so nothing was learnt again. | fixed |
| A small fleet stops for good | A relay with only standby robots won every slot, and turned those robots away for having too few. | fixed: the `SCANT` welcome |
| Unpinned robots starve beside idle slots | A pinned pool kept the only server. | fixed |
| The fleet stops for good on a pool of two slots | A robot that needed more slots than the first in the list had its turn begun and shed in every review. | fixed |
| A quarter of the pace, for good, after a slow spell | Servers with a poor record, but not poor enough to be benched, were neither chosen nor probed. | fixed |
| An assertion of the simulator's own | See [simulator.md](simulator.md). | fixed |

The half pace passed the first check of recovery, which asks only that robots drive. The comparison
with the same fleet without faults came from that.

## The long run

The aim was 10,000 robot-hours in one run. It reached 10,050, in parts, so that fixes could be taken
in. Earlier searches add about 2,900, in which the P4 break was the only broken promise. A core does
about 20 robot-hours a minute.

| commit | seeds from | trials | robot-hours | broken promises | slow recovery | left behind | lasting slowness |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1ff913b | 100001 | 24,000 | 2,998 | 0 | 2 | 1 | 20 |
| 1ff913b | 200001 | 10,000 | 1,233 | 0 | 1 | 0 | 11 |
| 8bb2852 | 300001 | 15,000 | 1,877 | 0 | 2 | 0 | 18 |
| e882a11 | 400001 | 3,000 | 362 | 0 | 0 | 1 | 3 |
| 0a0c238 | 500001 | 29,000 | 3,583 | 0 | 4 | 2 | 21 |

## What is still open

About one trial in a thousand fails a check of pace. Nearly all that were looked at have at most
eight servers, and not all were traced to a cause.

- **Few servers among more than four relays** (seeds 3110, 102797, 300166). A server links to four
  relays. If the robots have gathered at another, it idles, and the fleet drives at a quarter to a
  half of its pace. Letting an idle server roam mended one case of three, after 17 s, and was dropped.
- **Tiny pools that sit half idle** (seeds 205158, 300275, 400618). Not diagnosed.
- **A light robot beside a heavy one** (seed 402259) waited 26 s for a turn with the pool a quarter
  busy. Not diagnosed.

A first mend for the shunned servers probed every server with any recent failure. It raised
`wasted_share` on `real-board.toml` from 21% to 24%. Probing only those whose mean is marred costs
0.4 points there, and nothing on the everyday fleet.
