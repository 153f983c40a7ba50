# Turns

Area: pacing. Status: replaced by [counting.md](counting.md).

## The problem

Even pacing kept the pool busy and drove 0.041 m for each server-second. Robots had a plan on 15% of
their ticks, as they do now, but each lease of 120 ms started from rest and ended in a brake: 6,170
stops in 100 m.

## What could be had

Before building, we ran one robot through a turn in a small Monte Carlo model, with the real tick
grid, limits and latencies, and searched for the best sequence of frames.

| frames in the turn | every second frame | best sequence found |
| --- | --- | --- |
| 10 | 0.191 m for each busy second | 0.193 |
| 16 | 0.228 | 0.234 |
| 22 | 0.249 | 0.253 |
| 45 | 0.277 | 0.280 |

With 400 robots and a wait of 15 s, a turn is about 21 frames. So 0.25 would need a pool that is never
idle and frames that never wait. At 95% busy the ceiling is about 0.235, and we reach 0.22. The rest
goes to turning round at the start of a trip, and to 1 ms of waiting for slots.

## Options

All are from `leash sim`, seed 5, at commit 89dd59e, where each is an environment variable. Seeds
differ by about 1%.

| option | switch | empty, m per server-second | uneven, metres |
| --- | --- | --- | --- |
| even pacing (the `baseline` tag, seed 1) | | 0.041 | |
| **turns, as chosen at that commit** | | **0.221** | **7,140** |
| drop a frame that finds no slot | `HOLD=0` | 0.214 | 6,629 |
| hold it for 60 ms, not 30 | `HOLD=60` | 0.222 | 7,112 |
| cancel 20 ms before the deadline | `EARLY=20` | 0.221 | 7,115 |
| cancel 35 ms before | `EARLY=35` | 0.217 | 7,058 |
| end a turn gently: one more frame, late | `GENTLE=1` | 0.222 | 7,272 |
| three more | `GENTLE=3` | 0.213 | 7,206 |
| extra frames on the ramp, where they fit the ticks best | `STEEP=6` | 0.222 | 7,165 |
| fill the slots until frames wait four times as long | `DELAY=0.04` | 0.208 | 6,517 |

Holding stays. Early cancelling gains nothing and raises the wasted share from 5.8% to 6.9%. The gentle
end and the steep ramp are each worth under 1% on the empty scenario over three seeds, and the second costs 13% more radio,
so neither earned its code. Commit 91d8b8a has two more that did nothing: starting a turn in a lull
(`LULLMS`), and on the emptier of the two frame phases (`PHASE`).

## What went wrong

- **We ended turns at 0.7 m and trusted the coast for the rest.** Waits reached 30 s, since a turn
  that misses its metre doubles the wait. A turn that falls short is now followed by another at once.
- **That second turn had a fixed urgency**, so in a backlog it never reached the front. Pools of 180
  servers had single waits of 21 to 27 s. We suspected the odometry, which proved good to 6 cm.
- **Distance driven is not progress.** A robot that starts by turning round covers 0.4 m sideways. It
  now counts what it has made good along its present heading.
- **A robot was due again the moment its turn ended**, because the leases under way had not yet taken
  it past its metre. We blamed the start-up backlog and tuned around it for a long time. Counting
  turns showed 300 to 450 in ten seconds where 250 were needed.
- **Ending a turn at the robot's own next whole metre** made the shortest turns a fifth shorter. The
  robot's metres drift from the true ones by over 0.12 m, and one seed in four had a wait of 21 s.
- **Every frame for any robot that lags** cost 4%, since most turns looked late by our first
  estimate. It now applies only to a robot whose metre is already overdue.
- **Catching up at full speed after an outage** made turns so short that the fleet ran at 81% three
  seconds later. The rate of new turns is now capped.
- **The first controller for how full to run the slots** fell fast and rose slowly. One rough second
  at the start cost a minute at 85%.

## Weights against waits

A light robot's share may not buy a metre in 15 s. Either the weight or the wait must give, and we
let the wait: a weight is a statement, and the wait an aim. In `weights.toml` light robots wait up to
28 s. Groups end 6% from their weights over two minutes, and 2% over seven. The error is the credit
that robots hold at the end of the run, and a stronger pull on it only lengthened the waits.

## Cameras in step

They reach 90% of the metres in the simulator, and we could not raise it. Two things cost about 5%
each. A slot that frees between bursts idles until the next, so a 350 ms request holds it for 393.
And the robot lines its ticks up with its camera at boot, which saves 3.3 ms of each lease, but only
while the camera runs on the robot's clock. Cameras in step cannot, so they drift off within seconds.
A real camera with its own crystal will lose that 3.3 ms too.
