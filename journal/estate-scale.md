# Why the whole estate rode worse than a twentieth of it

Area: pacing. Status: current.

All figures are simulated. *A twentieth* is `bench/estate.py --pod 10`, *a fifth* is `--times 4 --pod 8`, and *the whole* is `--times 20 --pod 8`. No run broke a promise.
[A patch](paths/estate-trace.patch) traced each frame from camera to motor, and each move between hubs, and has switches for most of the options that lost.

## The result

Nothing was tuned on these seeds. Bold figures miss.

| | source | m a GPU-second | fresh | that of places, at the 5th percentile | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target | | 8.95 | 0.96 | 0.92 | 0.2 | 2.5 | 8 |
| a twentieth, seeds 64101 to 64103 | 883cf98e | 9.11, 9.21, 9.17 | 0.966, 0.963, 0.967 | 0.931, **0.917**, 0.939 | 0.17, 0.19, 0.18 | 1.5, 2.0, 1.5 | 6.4, 5.0, 5.2 |
| their mean | | 9.16 | 0.965 | 0.929 | 0.18 | 1.7 | 5.5 |
| a fifth, seed 64201 | 883cf98e | 9.01 | 0.968 | 0.929 | 0.18 | 1.7 | 4.8 |
| the whole, seed 9301 | e7f192c3, before | 9.13 | **0.950** | **0.902** | **0.26** | **2.8** | **10.2** |
| the whole, seed 9301 | 4af38515 | 9.17 | 0.965 | 0.925 | 0.19 | 1.7 | **8.8** |
| the whole, seed 11 | a trial build, midway | 9.15 | **0.957** | **0.915** | **0.21** | 2.2 | **8.7** |

On 4af38515 the whole meets all but the longest wait, and its robots change hub 61 times. Seed 9301 is the one whose earlier run was studied for causes. The trial build was 4a54d2cf with sooner frames and twice the patience at pods. It lacked the cure for lost handshakes, which that run led to.

### Where the GPUs' time goes

This is the whole on seed 11, in percent of the provisioned time. It answered 40.4 rows a second on each GPU, and the limit is 44. A row is priced at a fifth of a five-row call.

| robots' rows | the known row | trials, as [traced before](pods.md#where-the-gpus-time-goes) | empty seats and long calls: the remainder | idle |
| --- | --- | --- | --- | --- |
| 70.4 | 17.6 | 2.3 | 1.2 | 8.5 |

The GPUs were 96% busy in the first measured second, when robots stood in line, and 89% in the last, since demand falls by a tenth. As median and slowest 1%, a frame took 87 and 155 ms to its hub, waited 6 and 45 ms at its pod, and ran for 87 and 104 ms.
The worst places lacked air, not GPUs. They were cells of 25 robots and shops on thin lines, some of them split between two zones.

## Why robots changed hub

The whole had 1,551 moves in 40 s with no fault. There were two causes.

- **Cells merged and split.** A strained hub split its zone's cells for 20 s. They then merged, strained and split again: 995 moves in a fifth. Large cells pay only where a relay fills the batches, so on pods all hubs now steer. That left 2 moves.
- **The start lost handshakes.** Every robot dials the same six hubs. A quarter of the robots got no answer from their nearest zone, rested that seed for 10 s, and then all dialled together again.
  In the whole, 1,186 robots were still in a far zone after 20 s, 15 ms further from their GPUs, and sites were split between zones that do not share a cell. The rest now starts at 1 s and doubles.
  In half of the estate, the robots in a far zone after 10 s fell from 1,144 to 18.

We had guessed that letting all hubs steer from the start would cure the second too. By itself it did not.

## Pods side by side

A pod at 92% of its limit is overrun whenever a call runs long or its robots' frames bunch. It refused 1.3% of the frames of a fifth, while the pod beside it had room, and each refusal is a jolt. Loads move homes far too slowly for that.
Now a relay names the longest queue that a frame will bear. The pod refuses at once beyond that, and the frame goes to a second pod. The pod knows its queue, so nothing is forecast. The cost is a second copy of those frames on the way to the pods: a sixth of all, in the whole.

| a fifth, on seed 1 | fresh | 5th percentile | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| before | 0.956 | 0.907 | 0.260 | 2.2 | 9.7 |
| all hubs steer, and batches are sized by twelve robots, not three | 0.962 | 0.914 | 0.234 | 1.8 | 7.5 |
| and frames pass on | 0.969 | 0.922 | 0.181 | 1.4 | 7.5 |
| not built: twice, and the second pod may become the home | 0.969 | 0.919 | 0.181 | 1.3 | 7.8 |

The first try gained nothing. The relay had counted the refused frame's lease as won, so the second pod was told that the frame was due a whole stride later.

## The smaller changes

These are means of seeds 2 to 5 of a twentieth, which they were tuned on. Each row adds to the one above. Differences under 0.002 of fresh share, 0.005 at the percentile or 0.01 jolts are noise.

| | fresh | 5th percentile | jolts | wait, s | what the trace shows of it alone |
| --- | --- | --- | --- | --- | --- |
| before | 0.957 | 0.917 | 0.223 | 6.8 | |
| frames pass on | 0.960 | 0.920 | 0.209 | 6.8 | A zone has one pod here, so the second is 18 ms away |
| batches are sized by twelve robots | 0.960 | 0.926 | 0.207 | 6.9 | |
| all hubs steer; a sooner frame, not a later; turns for air aim at a third of the wait | 0.961 | 0.919 | 0.189 | 6.2 | The calendar's jolts halve |
| not built in: a deaf robot keeps its quick heartbeats | 0.961 | 0.919 | 0.204 | 5.9 | A roam of 1 s costs about 60 ms less |
| not built in: a robot that has missed its frame may step aside | 0.962 | 0.922 | 0.196 | 5.9 | Two robots on 5 Mbit/s had met on twelve frames in a row |
| not built in: a smooth ride always has a lead | 0.961 | 0.924 | 0.188 | 5.6 | Two shops with slow cameras went from 0.93 to 0.96 |

The last three rows are [a patch](paths/estate-small-places.patch). With them, a test's stray robot beside starved relays drove 3.3 m where it must drive 3.5. Only the first can touch that fleet, which has no pods, and that was not traced.
On the three new seeds they gained nothing: 0.964, 0.928 and 0.20 jolts. So two robots on a thin line can still meet on every frame for some seconds, and the cost that spares jolts makes that likelier.

The changes that are built in, together with changes to pods, took 24 small sites on a short pool of 20 GPUs from 0.35 jolts a metre to 0.45, for 0.7% more metres. That was not traced either.

| what failed | fresh; jolts | against |
| --- | --- | --- |
| a tenth more on far pods' prices | 0.947; 0.250 | 0.957; 0.223 |
| prices that favour the smoother pod | 0.955; 0.233 | the same |
| 5 ms more margin in each stride. It needs more calls, so more robots stand | 0.950; 0.229 | the same |
| twice the patience at the pod | 0.957; 0.227 | the same |
| never a later frame, with no sooner one | 0.953; 0.230 | the same |
| rows due 8 ms sooner. Batches are emptier | 0.961; 0.199 | 0.961; 0.189 |
| sooner frames in full cells too, at six sites of 25 | 0.943; 0.162 | 0.959; 0.176 |
| a higher ceiling for those cells | 0.955; 0.189 | the same |

## What is left

Of a twentieth's 3.9% of unplanned ticks, roams and fades take 1.2, a trip's first plan 0.6, the model's tail 0.3, and waits at pods 0.5. Cells of 25 robots take 0.6: with four robots at 26 Mbit/s they want a third more air than there is.
The 5th percentile is near its floor. A tenth of the roams last 1 s, and one of those takes a lone robot's place to about 0.91.

The frames' bytes that reach no server were never an effect of scale: a twentieth had 8.0%. About 2% of the frames are lost in roams and fades, or never called. We take the rest to be parity and headers, and did not trace it.

## A lost zone

With `--fault zone` the fleet should keep 80% of about 256 m/s, which is 11.4 m for each second of the 18 GPUs that are left. A GPU answers at most 44 rows a second beside its known rows and trials.
So each row would have to drive 259 ms at top speed. A plan starts about 230 ms after its frame in the mean, and so has 270 to drive. But a third of the robots start theirs too late to join at every fourth frame, and each turn starts from rest.

| seeds 2 to 5 of a twentieth | m a GPU-second in the cut | of 256 m/s | jolts a metre, whole run | longest wait, s |
| --- | --- | --- | --- | --- |
| always smooth | 9.45 | 66% | | 10.3 |
| **as built:** each hub chooses | 9.87 | 69% | 1.1 | 8.9 |
| hubs turn rough sooner | 10.19 | 72% | 1.5 | 10.4 |
| always rough | 10.64 | 75% | 2.9 | 8.2 |
| the same, and frames pass on | 10.64 | 75% | 2.9 | 8.8 |

The GPUs are 95 to 96% busy in each. So no choice of ride reaches 80%, and each point costs jolts. The choice was left alone, since a hub that turns rough sooner also does so in a pool that is only a little short.
Without the known row a batch would carry a quarter more. With it, 80% of the pace needs about 7% more GPUs on a rough ride, or 16% as built.

On 883cf98e, seeds 64101 to 64103 kept 71, 68 and 70%, with longest waits of 7.2, 8.0 and 9.2 s. The pace was at least 94% from the third second after the zone's return, so sites go home with no stampede.
A fifth, with the patch above, kept 69 and 70% on two seeds, and waited for **11.6 and 10.3 s**, against an aim of 10. Turns in a short pool aim at `max_wait_s`, which is 15. A lower setting was not tried.

## The region's wait

The whole region's wait of 9.1 s had another cause. That robot never changed relay. In a copy of its site with 700 robots and 13 relays, the longest waits were all of robots at slow rates, in cells that were short of air for some seconds.
Their turns aimed at the whole of `max_wait_s`. They now aim at a third while under a twentieth of a relay's robots lack air. On three seeds the longest waits went from 10.0, 3.2 and 5.2 s to 5.0, 3.5 and 3.7, with the same metres. The region itself was not run again.

## The simulator's system time

Half of a large run's processor time is the kernel's. The simulator's idle threads yield in a loop, while each round of 100 µs waits for its slowest shard. That is waiting, and fewer `--jobs` cut it: it was 44% on 12 threads and 20% on 4. Nothing was changed.
