# Log the commands before they are given

Area: logs. Status: current.

## The problem

P5 wants each command durable before the next tick, and P4 wants no tick skipped. A sync on each tick
cannot give both: a shared disk takes over 20 ms for about one sync in a hundred, and an SD card
stalls for hundreds of milliseconds.

A plan's commands are a pure function of the plan, the first tick and the speed before it. So the
robot computes them all, through the braking tail, and syncs that *schedule* first. The tick thread
only ever sees schedules that are durable, and never waits for a disk.

The price is that the first tick must be chosen before anyone knows when the sync will end. Aim too
late and the lease is a tick shorter. Aim too early and the schedule is void, which costs another sync.

## Options

`build/bench/write_ahead/write_ahead_bench` drives one robot for 1,000 s of virtual time at expiry
500, with every other frame answered after about 360 ms. Figures are mean speeds in m/s, with log
bytes for each plan that drove in brackets.

| sync takes | A: aim at the median | B: up to three ticks | C: up to five | D: B, and one sync a plan |
| --- | --- | --- | --- | --- |
| 1 ms | 0.800 (214) | 0.800 (214) | 0.800 (215) | 0.800 (201) |
| 10 ms | 0.658 (212) | 0.658 (212) | 0.658 (212) | 0.661 (197) |
| 30 ms | 0.208 (208) | 0.208 (208) | 0.208 (208) | 0.238 (188) |
| 50 ms | 0.043 (244) | 0.043 (243) | 0.043 (244) | 0.079 (192) |
| lognormal, median 3 ms | 0.743 (229) | 0.753 (321) | 0.753 (327) | 0.755 (306) |
| lognormal, median 15 ms | 0.351 (251) | 0.472 (429) | 0.476 (459) | 0.486 (415) |
| 20 to 40 ms | 0.151 (235) | 0.216 (342) | 0.216 (342) | 0.237 (323) |
| 5 ms, 100 ms in 3% | 0.659 (218) | 0.660 (282) | 0.660 (341) | 0.666 (266) |

- **A** writes one schedule, for the first tick after the median of the last seven syncs.
- **B** does not bet. One sync carries a schedule for each tick that the last fifteen syncs make
  plausible, at most one either side of the median's. When it ends, the guard is given the earliest
  that can still start. A steady disk still gets one schedule.
- **C** widens that to two ticks either side.
- **D** lets the records of the switch and of coming to rest wait for the next plan's sync, so that
  they never hold the disk when a plan arrives.

## The choice

B. It drives 34% and 43% further on the two disks that are both slow and noisy, and changes no rule:
each schedule still starts on exactly its tick or never. C adds bytes and no metres.

D halves the syncs, and we expected it to be a large gain. It is under 3% on any disk faster than
20 ms. It would also leave the log unable to say whether a plan started until the next one came, which
after a power cut is the first thing that anyone asks. It was dropped.

## What is left

With 16 robots as real processes on a busy shared machine, a plan took 14.8 ms on average from leaving
the relay to its first command, and 14.6 ms in the simulator. The radio is 3.5 ms of that and the wait
for a tick 10, which leaves about 1 ms for the sync and all of the robot's code. The log grew by 280
bytes a plan at expiry 500, and by 415 on `real-board.toml` in the simulator.

## What went wrong

- The first version retried a failed batch together with everything added since. Records that the
  writer has seen can't be thinned out, so a full disk grew the batch without bound: 1,182 records in
  100 s in a test. A retry now repeats the same batch and takes on nothing new.
- The forecast of the speed before the first tick counted on schedules that the guard was about to
  refuse: one from the old epoch, or an older frame's that was aimed at a later tick. The guard caught
  the wrong speed each time, so it cost a sync and not a promise. The forecast now leaves both out.
- When the tick thread's queue had no room, the pilot took that for a missed tick and synced again at
  once, as fast as the disk allowed: 100 schedules in 100 ms. We looked because one of some 30,000
  random histories filled its log without end, as this would with an instant disk; its seed was lost.
  The pilot now waits for room, and 60,000 more histories passed.
- No policy rescues a 50 ms disk at expiry 500: the sync eats 40% of the lease.
