# Why one drawn fleet in a hundred still fails

Area: pacing. Status: current.

## The problem

The search failed [35 of 3,587 trials](thin-paths.md#results), or 10 in 1,000. The targets are 8 and 4. No failure broke a promise.
We traced them with a line for each relay and second: turns, servers, tiers, cells, the line and the counts of events. All figures are simulated.

**One cause is mended, which removes 3 of the 35. Both targets are still missed.**

## The mend: one batch size for several kinds of robots

A relay judged each batch size by one robot, drawn at random, and kept a mean of three such plans. A few draws of robots with long leases chose batches that the short leases could not use.
A load's first batches also [count twice](bugs/first-batches-never-come.md), so a kind that was already at top speed counted for nearly twice that.

On lone servers, a relay now judges each size by one robot of each kind, weighted by their numbers. No kind counts for more than its top speed.
Kinds differ in expiry, top speed or acceleration. With one kind, with over four, or on pods, the old rule stays.

These are metres with batches of 16, in percent of those with single calls. We chose among the rules on all of these seeds.

| rule | seeds | 9500376 | 9500568 | 9500600 | 9500952 |
| --- | --- | --- | --- | --- | --- |
| before | 1 to 6 | 91 | 86 | 89 | 88 |
| the mean over kinds, by itself | 1 to 6 | 94 | 91 | 85 | 92 |
| that mean, with no kind above top speed | 1 to 4 | 85 | 96 | 92 | 100 |
| before | 11 to 18 | 90 | 86 | 90 | 92 |
| that mean, with no kind above top speed | 11 to 18 | 91 | 100 | 98 | 100 |

The last three fleets now pass. Of 30 other drawn fleets with two groups of robots, on two seeds each, 21 drove the same metres. One gained 8% and no longer fails, and the rest moved by 3% at most.
A twentieth of the estate in pods of 10, on three seeds, and three cases of `bench/faults.py`, on two, give exactly the same metres, jolts and waits as before. The change takes no air.

## The causes that are left

The 26 fleets that recover slowly were each run on seeds 1 to 4, and 49 of those 104 runs failed. Seven fleets failed on all four seeds, and seven on none.
Only the causes of the hubs and of the batches were tested by a change. The others are read from traces.

| trials | what the trace shows | why it stays |
| --- | --- | --- |
| `hubs`: all three | All hubs drain at once, and the one that holds the robots restarts last. No hub welcomes a robot until about 1.5 s after that. | All three pass if a silent link is given up after 0.7 s, not 1.3 s. But that adds handshakes when hubs are busiest. A peer that has said it is leaving could be dialled sooner. That was not tried. |
| `pods` 9500156, 9500828, 9501060; `radios-and-places` 9500360, 9500424, 9500568, 9501120, 9501260 | A line of 2 to 9 Mbit/s lies between relay and servers, or the frames are of 100 kB. Servers are put out for requests that the line lost or held up. In 9501120 and 9501260, each of several relays books the whole line. | Relays divide a cell among themselves, but not a line. A line's rate is read only from requests that are answered. |
| 9500832 and 9500860, of both properties; `pods` 9500076; `radios-and-places` 9500524, 9500596 | Large frames meet in a thin cell or line. Robots then seem too slow, and each shows otherwise only with a trial frame, of which a few cross each second. In 9500524 an outage has put all 27 robots into one of two cells. | [As before](thin-paths.md#what-stands-in-the-way). |
| `pods` 9500120 | A pod's calls took 1.5 s from the start. A server that was never of use is probed once in twelve of its calls' times, which is 18 s. | That rule keeps useless servers idle. |
| `pods` 9500200 | The two GPUs of a pod compile each new size for 500 ms, and the pod drops out again and again. The healthy twin loses a GPU in the same way. | Chance decides whether that falls in the last 5 s. |
| `radios-and-places` 9500304 | After the outages, 38 of 40 robots are on the second relay, and their heartbeats take twice the air that they do in the twin. | It failed on none of four other seeds. |
| `recovery` 9500193 | One robot is barred by [strikes](strikes.md), in a pool with heavy tails and some wrong answers. | Likewise. |
| `recovery` 9501226 | Four robots share one slot, and the fresh share changes with the robot that has the turn. | |
| `batching` 9500376 | The one GPU spends its first 16 s on proofs. After a warm-up of 120 s in place of 12, it drives 98% of the single calls' metres. | The proofs stay. |
| `pooling`: all three | A full pod of two hands back up to half of its rows, and lends 0.9 of its slots. Two lone servers book 1.06 of theirs. | See below. |

`pods` 9501380, `radios-and-places` 9500440 and 9501232, and `pinned-robots` 9500436 have no known cause.

**The judge of recovery compares one run with one twin.** That is noisy where the twin hardly drives. Seeds 9500440, 9500828, 9700252, 9700364 and 9700416 fail with twins that have plans for 1 to 4% of their ticks.
Over four other seeds the first two fail twice each. The judge of comparisons takes six seeds and three standard errors. Neither judge was changed.

## What failed, and wrong guesses

- **Counting first batches twice only while single calls give under half of top speed.** The last three fleets of the first table came to 99 or 100%. But site 3 of `bench/sites.py` then never batched, and fell from 0.94 to 0.74.
- **Counting the slots twice, and not the speed,** for each kind: 94, 99 and 100% on seeds 11 to 18.
- **Judging a smooth ride by all kinds too** gained nothing, and gave 9500952 a third more jolts.
- **Forgetting a robot's slow uplink once its round trip falls by 60 ms.** 44 of 92 runs failed with it, and 44 without.
- **The wait for witnesses** was our first guess for the hubs. With 0.5 s in place of 2 s, all three still failed.

For the three pods of two, these are percent of the lone servers' metres, on seeds 1 to 4:

| change | 9500224 | 9500320 | 9500960 |
| --- | --- | --- | --- |
| none | 95 | 91 | 83 |
| waits count for nothing in the pod's load | 93 | 94 | 85 |
| the pod lends at least all of its slots | 95 | 99 | 88 |
| rows wait twice as long | 93 | 86 | 84 |
| both of the last two | 89 | 90 | 60 |
| short batches wait longer to fill | 97 | 91 | 84 |

The pods' rides have 25 to 40% fewer jolts than the lone servers'. The judge counts only metres.

## Results

With the mend, the search ran 800 new seeds from 9700001. No trial broke a promise. So few failures leave each rate uncertain by about 2.5 in 1,000, which is more than the mend can gain.

| properties | trials | failed | in 1,000 |
| --- | --- | --- | --- |
| all | 2,050 | 22 | **10.7** |
| those that 505061d9 had | 1,400 | 14 | **10.0** |
| of those, all but `radios-and-places` | 1,200 | 3 | 2.5 |

| property | trials | seeds that failed, none of them traced |
| --- | --- | --- |
| `radios-and-places` | 200 | 9700028, 9700252, 9700268, 9700304, 9700344, 9700364, 9700400, 9700416, 9700564, 9700612, 9700700 |
| `pods` | 200 | 9700168, 9700200, 9700280, 9700400, 9700408 |
| `batching` | 25 | 9700184, 9700536 |
| `pooling` | 25 | 9700192, 9700512 |
| `hubs` | 200 | 9700652 |
| `orders` | 200 | 9700780 |

Half of the failures are fleets with radios or places. To reach 4 in 1,000, those must be mended first.
