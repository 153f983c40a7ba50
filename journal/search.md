# The search for faults

Area: lab. Status: current.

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

## The one trial in a thousand

Those failures of pace had five causes.

| cause | seeds | mend |
| --- | --- | --- |
| A server links to four relays, and the robots had gathered at a fifth | 3110, 102797, 402259, 500178, 704956, 707987 | Relays tell each other whether they are short. One that is not refers its servers to one that is. Only a relay with at most 16 servers does, so a large pool cannot stampede. Letting an idle server roam had mended one case of three, after 17 s. |
| A relay with no robots held slots for its standby robots, too few to make them come | 300275, 504874, 504946 | It gives up after 2 s, and tries again after 30. |
| After a slow spell, the mean of 95 idle servers stayed at 398 ms where the truth was 137. The few that were probed never included them | 502528, 707577 | A short pool probes any slot that it leaves idle for being slower than its best. |
| A relay bid for more slots as if its one heavy robot were short, though that robot had its need | 3110 | That bid is now only for standby robots, or for a pool below one robot's need. |
| On two to six slots, one robot more or less in turn doubles or halves the pace, and the check's 5 s can fall on either | 400618, 502686, 703115 | None. A floor under the governor's fill gave 1% more metres over 32 small fleets, with losses of up to 10%, and was dropped. |

Seed 205158 had stopped failing before these mends. Fleets of two to five servers among seven relays
drove 26 to 57% further, and the everyday fleet exactly as far.

A robot that restarted every 11 s never waited long enough to be due, since its wait began anew with each
boot. It waited 111 s in the simulator. The relay now remembers the wait for 2 minutes, and it waits 14 s.

| code | seeds from | trials | broken promises | lasting slowness |
| --- | --- | --- | --- | --- |
| before | 600001 | 4,000 | 0 | 4 |
| first mends | 600001 | 4,000 | 0 | 0 |
| first mends | 700001 | 12,000 | 0 | 4 |
| wider referrals and probes, with strides | 800001 | 10,000 | 0 | 3 |

The last three, 803859, 807648 and 809484, have two to four slots, which were 65 to 83% busy. They look
like the fifth cause, and were not traced further.

A first mend for the shunned servers probed every server with any recent failure. It raised
`wasted_share` on `real-board.toml` from 21% to 24%. Probing only those whose mean is marred costs
0.4 points there, and nothing on the everyday fleet.

## Comparing two runs

A fleet can keep every promise, recover from every fault, and still be badly served. Each such case had
been found by writing a scenario for it. The search now draws a fleet, makes one change that should be
harmless, and compares.

| question | rejected | chosen |
| --- | --- | --- |
| What is noise? | A wider limit: it would hide a steady loss of 5%. Large fleets: the faults live in small ones. | A pair that falls short gets up to five more seeds, and fails only if the mean is three standard errors past the limit. |
| How are new keys drawn? | From a seed's one stream: every old seed would become another trial. | From a second stream. |
| Does overload get searched? | A fixed `cpu_factor`: it never shows a relay coming back. | The `slow_cpu` fault. |

The scheduler of 38bda4f failed 42 of 140 comparisons: all 20 for useless servers, 14 for late robots
and 8 for pinned ones. The first form of the value-and-price scheduler failed 54 of 350, and 12 of 1,500
trials of recovery. These were the causes:

| symptom | cause | mend |
| --- | --- | --- |
| A fleet stands for 2 to 5 s after overload or a slow link | The robot's round trip sank by an eighth with each echo, and until then the relay took it to be hopeless. The old scheduler had tried such robots anyway. | One far quicker echo resets it. |
| After that mend, a robot stands for good | The relay kept a frame's lag as its age less half the round trip. That went negative, so it always asked for a frame in the future. | It is never below zero. |
| A robot with a goal image stands for seconds | Resending backed off to 2 s, for the sake of relays that never take one. | No backoff once the relay has taken one. |
| Robots wait on one relay while a fast server idles on four others | Relays with no robots mirrored the price, called themselves short, and drew the referrals. | Only a relay whose own robots use a dear tier is short. |
| Servers of 1,350 ms are half busy | A call that is cancelled shows only its budget. They read as 525 ms, which left a one-in-four chance, so they got real frames for ever. | Missing a fair budget counts against a server. |
| Useless servers are a fifth busy | Each relay probed every 300 ms whenever it had no robot in turn. | Probes are urgent only if no robot can be served, and are spaced by their cost. |
| Pinned robots have a fifth to half of the others' speed | Unpinned robots bid up the price of the pinned version's servers. | Where robots are pinned to a version, the others use it only while it is the cheaper. Applied everywhere, that rule cost an unpinned fleet of two versions 2%. |
| A few robots whose limits the model exceeds halve a fleet's metres | Their first failures got healthy servers benched. | Only a robot that has driven a plan can blame a server. Giving up on a robot after three wrong answers gained little, and lengthened waits beside wrong servers from 19 to 24 s. |
| 20 faster servers among 200 cost a quarter of the metres | Their price had a cap, so they looked cheap and every robot waited for them. It was found by hand: the search's fleets are too small to show it. | A higher cap. |
| A batching server serves 3 s after its start | It timed the model first. | It serves sooner. The search's allowance for that was removed again. |

The three seeds that had failed for lasting slowness pass under the new scheduler, as they were drawn then
and as they are drawn now. In 803859 the fleet without faults also drives less than it did: 39% of the
ticks in the last 5 s, against 71%.

## What it found in 0.2.0

No trial broke a promise, and each of the seeds 1 to 999 recovered. Of the seeds 1 to 60, these failed a
comparison:

| property | fail | where |
| --- | --- | --- |
| `pinned-robots` | 7 | a version with 3 to 6 servers, where the pinned robots have 33 to 69% of the others' speed |
| `late-robots` | 1 | 8 robots whose limits the model exceeds cost a fleet of 14 on 6 slots 15% |
| `batching` | 1 | one server, shared by robots of two expiries, drives 57% as far |

`bad-relay` and `useless-servers` have failed on about one seed in 15 under slightly other constants. CI
ran 400 seeds of `recovery`, and 10 of each comparison but those two and `pinned-robots`.

## What it found in the counting scheduler

Its first form passed 400 trials of recovery and failed 7 of 210 comparisons. Tuning it on the drawn
sites then broke three that had passed, so CI now runs 30 seeds of all seven.

| symptom | cause | mend |
| --- | --- | --- |
| Pinned robots have 15 to 59% of the others' speed | An unpinned robot at the head of the line held all its tiers, so pinned robots behind it waited beside their own idle servers. A pinned turn must also fit its tier whole, and the rest went to the others. | A version that is short is kept for its pinned robots, in the line and in the count. |
| They still get half of their three slots | An unpinned turn that needed more than the pool was allowed only while alone, and a pinned turn beside it ended that. | Kept tiers do not count against being alone. |
| One robot that no plan suits costs five others 10% | Its trials backed off only while robots waited in line. The pool was just full. | They back off whenever its tiers are full. |
| An expiry 70 ms later costs 30% | The other run was the wrong one. Costly robots sat out a whole gap of 37 s before their first turn, and cheap ones drove on their share. Over 200 s there was no loss. | A first gap is half as long, down to the longest wait. |
| Useless servers are 12% busy | Calls of 1.8 s that cannot be cancelled were probed at doubling times. | Sparser probes. |

Our first guess for the pinned robots was the bookings alone. Barring the others from their tier, with
no change to the line, cut the pinned robots from 16 m to 10.

We then took the check to be wrong. Three slots cannot join the leases of a robot that needs 5.5, and in seed 1
the pinned robots reached 67% of the others' speed with nobody else there. So for a while a pair also passed at
95% of what its pinned robots drove alone. The finished scheduler passes all 30 seeds without that allowance,
and it is gone.

## Robots that lie

The search draws only honest robots. Reading the scheduler as a liar would found more, and each is now
a unit test.

| what the robot says | what it gained | mend |
| --- | --- | --- |
| It parks, pins itself or attaches anew for one heartbeat, before its metre | 3.5, 4.7 and 2.0 times its share. An honest hold in traffic earned a turn's credit. | A turn that is cut short keeps its place in line, and so owes its time. |
| Its lease ends in the far future | Its turn never ended, and the search for its ripest frame had no bound. | Both are bounded by the longest expiry. |
| Its clock runs 200 times too fast | Every slot, since turns were charged by time. | Calls are metered. |

The fuzzer had drawn only fields 1 to 20, and so had never sent a ticket or a hold.

## Pinned robots on too few slots

Draw 1 of `pinned-robots` has four robots on three slots of a 361 ms model, where one turn needs 5.5. It failed after a change to
pacing, which we first took for the cause. But its mean over 30 seeds was 59% before that change and 62% after, and 36% on 0.2.0,
against a limit of 80. It had passed on one lucky seed. By a rough calculation three slots give 0.12 m/s there at most, and the
limit needs 0.133.

A pinned pool now holds one robot's joined leases, and the property always runs six seeds. The first version grew the pool and not
the group, so four draws scored 175 to 1,246%. The second rounded the group down. It is now rounded up. Smaller pools are left to
the `canary-*` rows of bench/targets.py.

## Regression or redraw

Any change of packets draws a seeded run anew, so one failure says little. After the changes to resending, takeovers and strikes, each
fleet that failed was run on other seeds, before and after.

| fleet | fails on other seeds, before and after | cause | state |
| --- | --- | --- | --- |
| `recovery` 113 and 203 | not counted | A sound robot was [barred](strikes.md) for two calls from a heavy tail. | fixed |
| `radios-and-places` 92 | 10 and 10 of 16 | It had passed by luck. [Every frame jammed its cell](thin-paths.md). | fixed |
| `radios-and-places` 469 | 4 and 4 of 40 | [Bursts and probes overflowed its line](thin-paths.md). | fixed |
| site 59 of `bench/sites.py` | 0 and 0 of 5 | Another bar of a sound robot. | fixed |
| site 70 | 0 and 0 of 5 | A robot got its next task as it coasted out of a turn, so it was owed no distance for turning round. It stopped just short of its metre, and waited 30 s in place of 17. That rule was old. | fixed |

Seeds 8, 38, 89, 91 and 94 of `radios-and-places`, and 15 of `late-robots`, now pass, and the check no longer bears their failure.
That may be luck too, so their fleets stay among the known bugs.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The search

`leash sim --search N` tries N seeds, from `--seed` (1) on. Each is tried for `recovery`, and every fourth
for `radios-and-places`, `orders`, `persons`, `hubs`, `pods` and a comparison or two as well. `--property late-robots,batching` tries every seed for just those.

For `recovery`, a seed draws 32 s of up to 52 robots, with random limits, boards and models, and up to 14
overlapping faults. Once the last fault's effects have ended, a trial fails as follows:

| failure | meaning |
| --- | --- |
| broken promise, crash, error | the audit found one, an assertion failed, or the records could not be judged |
| local stop ignored, old instruction | a plan drove on after the button was pressed, or its trip had ended |
| slow recovery | within 2 s, plans drove under half of the robots that the pool can keep going |
| left behind | the pool is enough for all, yet within 5 s no plan drove some robot |
| lasting slowness | in the last 5 s, `fresh_share` was under 60% of that without faults |

Some seeds [still fail](../docs/known-issues.md). These are the results of `leash sim --search 3000 --seed 9410001`, on seeds that nothing was tuned on.
No promise broke. Time is simulated, so the machine does not matter, but any change of timing moves a few fleets across a bound.

| property | trials | failed |
| --- | --- | --- |
| `recovery` | 3,000 | 8 |
| `orders` | 750 | 0 |
| `radios-and-places` | 750 | 32 |
| comparisons | 750 | 6: four of `batching` and two of `pinned-robots` |
| `hubs`, by itself from seed 5001 | 600 | 3, all by lasting slowness |
| `pods`, by itself from that seed | 200 | 2 |
| `pooling` and `bad-gpu`, likewise | 48 | 4: three pods of two or three GPUs, and one GPU that plans wrongly |

`orders` draws a small fleet under orders, whose relays, servers and robots are killed, wiped and cut off. It fails if a promise of
[orders](../docs/orders.md#promises) breaks, or by the table above. A lift counts as a fault's end, and robots under a hold that is never lifted are left out.

`persons` adds [persons](../docs/takeover.md#in-the-simulator), who take robots from models and from each other, and whose desks fail too.

`hubs` does as `orders` does, for two customers on [hubs](../docs/hubs.md) in two or three zones, whose lines fail too. Each order has a customer's key or the vendor's.
It also fails if one customer's robot gets another's order, or if any hub plans for a robot 0.5 s after its hold was confirmed.

`radios-and-places` draws such a fleet and faults on random radios, lines and paths, with faults of those too.

`pods` draws up to 92 robots on pods, mostly of a quick model that batches, and adds faults of single GPUs. A quarter of those fleets have radios and places.

Such a fleet can be [slow](figures-0.5.0.md#shared-radios) with no fault at all. So it is also run without its faults and lifted orders, and the table asks for no more than that run did.
If robots wait 5 s for a turn in that run, none counts as left behind.

A comparison runs up to 60 robots, or 220 on pods, for 42 s, with and without one change. A pair that falls short gets up
to five more seeds, and fails if the mean is three standard errors past its limit. `pinned-robots` always runs six.

| property | the change | what must be kept |
| --- | --- | --- |
| `late-robots` | more robots, that no plan can serve | 95% of the others' metres |
| `useless-servers` | more servers, of 700 to 2,000 ms | 99% of the metres; they work a tenth of the time at most |
| `one-more-server` | one more in a small pool, or a tenth more that are faster | 97% of the metres |
| `later-expiry` | 10 to 500 ms more | 97% |
| `batching` | `batch = 16` | 97% |
| `bad-relay` | a relay is slow, lossy or half cut off, in place of dead | 95%, and the longest wait within 5 s |
| `bad-server` | some servers, which may be a canary, reject, plan wrongly or too little, lose requests or are late, in place of dead | 95%, and the longest wait within 5 s |
| `pooling` | the same GPUs in pods | 97% |
| `bad-gpu` | a pod has one more GPU, which is dead, hangs, rejects, plans wrongly or is late | 95%, and the longest wait within 5 s |
| `pinned-robots` | more robots, pinned to a version with as many servers for each, and enough for one to join its leases | 80% of like robots' speed |
