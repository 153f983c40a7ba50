# Pods: forming batches at the GPUs

Area: pacing. Status: current.

Unless stated, figures are simulated, at expiry 500, on pi0.5's curve (42 ms for one row, 87 for five). *Metres* are for each server-second. *Smooth* is a fresh share of 0.97 and 0.2 jolts a metre.
*Small* is 48 sites of 8 to 39 robots, of which about 550 move. *The tenth* is `bench/region.py --tenth`, and *one site* has 370 robots. Their GPUs are in two zones and a cloud.

## The problem

A server lent each GPU whole to one relay, which had to fill its batches alone. A site with two GPUs has a departure each 44 ms, so its robots called on every second or third frame, in half-empty batches.
Small sites needed 105 GPUs for a smooth ride, and the same robots at one site 60. With 120 sites of one robot, a GPU drove a tenth of what it drove for one site.

## The roofline

Camera, radio, paths, sync and the last part of a tick take 102 ms of a lease. So stride + wait + call is at most 398 ms. At 15 frames a second that allows every fourth frame, in batches of four robots and the known row.
A GPU then carries 12.0 robots, or 11.7 after trials, which is 11.2 m. Small sites thus need 46 GPUs at least, the tenth 54 and one site 21.

## Designs

These are smooth robots a GPU for small sites, in a separate model that was checked against the simulator at one site.

| design | robots | why not |
| --- | --- | --- |
| whole slots; with instant, ideal lending | 5.3; 5.6 | Lending was not the limit. |
| a queue at each GPU, with fixed homes or the better of two | 5.6 | A frame waits out a running call. That is why [the first pooled queues](far-slots.md) failed. |
| reserved departures; one dispatcher for each zone | 10.7 | The seat book or the dispatcher needs an owner, whose death is a zone's. |
| relays moved into the zones | 9.9 | All sites share a keyring. |
| standing seats | 9.9 | Cameras drift, so each robot changes seats every 2 s. |
| **one queue before 8 GPUs;** before 4; before 2 | **10.5;** 9.8; 8.1 | |
| the same, routed at random | 9.6 | A robot that keeps to one pod comes at a steady beat. |
| the same, with no known row | 13.1 | Mixed rows would drive robots. |

A [prototype](paths/pods-prototype.patch) lent each pod's time as about 94 small slots. It showed that credit with no overdraft gives a fresh share of 0.95, that a fixed overdraft collapses a short pool,
and that a pod of one GPU drives 6.4 m where a lone server drives 11.4. So a server of one GPU keeps its old path.

## What was built, unlike the prototype

- **Credit is a fraction of a slot.** Plans, reserves, caps and status keep their unit, and pods mix with lone servers. A pure function divides it, in place of the dice that move whole slots.
- **Credit follows homes.** Relays place robots by each pod's measured load, and ask where they have placed them. Homes that follow credit would give a site of 11 robots a fifth of a robot at each of 60 pods, which no meter could hold it to.
- **The relay still chooses the stride, the batch and the ride,** and names the batch in each request. The prototype's own rule for frames did no better (0.17 jolts against 0.18), and had no rough ride.
- **The governor goes by use, not by waits.** Waits are flat until the pod is full, and then jump. Governed by waits, with routing by load over fill, one site on 22 GPUs swung between idle and overrun, and had a fresh share of 0.84.
- **A relay does not time a pod,** nor blame it for each row of a hung call. Each tail call had moved a pod to another tier, and all its robots with it. That cost `batching` about 8%.
- **An unshared pod of a model that does not batch lends whole slots.** On credit, `empty` drove 0.125 m against 0.255. Its plans last 100 ms, and ten slots fall free only every 35 ms. A relay sees 200, and always has a new frame.

## Results

Means of three seeds that nothing was tuned on, with pods of up to 10. Runs last 30 s after 20, or 25 s for the files in `scenarios`. No promise broke.

| fleet, GPUs | metres | fresh; worst site | jolts | stops in 100 m | longest wait, s | aim |
| --- | --- | --- | --- | --- | --- | --- |
| small, 50 | 10.21 | 0.973; 0.961 | 0.13 | 1.8 | 3.5 | smooth at 10.0 |
| the tenth, 60 | 10.09 | 0.972; 0.967 | 0.15 | 2.1 | 3.9 | smooth at 9.8 |
| one site, 22 | 10.40 | 0.971 | 0.15 | 2.2 | 3.8 | smooth at 10.2 |
| small, 40 | 11.10 | 0.789; 0.702 | **0.62** | 9.7 | 7.7 | 10.5 at 0.4 jolts |
| the tenth, 45, on one seed; without pods | 11.53; 11.04 | 0.742; 0.688 without | 1.6; 2.1 | 14; 12 | 8.1; 8.2 | no less far |
| a twentieth of the estate, 27; without pods | 8.79; 8.66 | 0.943; 0.917 without | 0.22; 0.41 | 4.4; 6.1 | 14.9; 15.5 | |
| twelve sites of ten, 30 ms from 50 GPUs of a 350 ms model, at expiry 1,200 | 1.70 | 0.745; 0.717 | 0.70 | 14.8 | 7.3 | 85% of one LAN's 1.87 |

The last fleet drives 1.53 m without pods. [Later figures](#later-figures) follow the changes below.

| scenario | without pods | with | scenario | without pods | with |
| --- | --- | --- | --- | --- | --- |
| `empty` | 0.258 | 0.256 | `far/a-gpus-08` | 11.47 | 11.53 |
| `strict-board` | 0.085 | **0.082** | `far/b-rtt-030` | 9.29 | 11.46 |
| `uneven` | 0.310 | 0.308 | `far/b-rtt-060` | 10.64 | 10.66 |
| `radio/everyday` | 0.226 | 0.225 | `far/c-robotrtt-060` | 10.52 | 10.92 |
| `batching` | 12.92 | **11.87** | `radio/batching` | 12.09 | **11.40** |
| `radio/cameras-batching` | 9.86 | **9.47** | | | |

The far and unbatched fleets ran before the last change, which only spares robots of withheld batches. Bold figures miss their aim, which in the second table was to lose under 2%. In the three `batching` fleets one relay has 15 GPUs and a rough ride, so every millisecond of waiting costs speed. Its own queue stands before all 15, and a pod's before 7 or 8.
A frame waits about 25 ms there, on a stride of 270.

## The estate as real processes

A twentieth of the estate (`bench/estate.py`: 399 robots, 27 GPUs, 40 s after 20) ran on seeds 7730101 to 7730103, which nothing was tuned on. Each cell has the three in order.
The new build is b26bc17d, with `--pod 10` or without. The old is 505061d9, which has no pods. No run broke a promise.

| simulated | metres | fresh | jolts | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| old | 8.49, 8.49, 8.59 | 0.918, 0.903, 0.909 | 0.39, 0.41, 0.44 | 6.1, 7.1, 6.6 | 11.0, 40, 16.8 |
| new, without pods | 8.47, 8.57, 8.63 | 0.906, 0.912, 0.912 | 0.40, 0.44, 0.41 | 6.0, 6.7, 6.4 | 11.9, 16.2, 10.6 |
| new, with pods | 8.56, 8.68, 8.86 | 0.934, 0.937, 0.951 | 0.23, 0.18, 0.22 | 4.6, 4.1, 4.0 | 8.7, 24.6, 15.5 |
| aim | 8.95 | 0.96 | 0.2 | 2.5 | 8 |

Then `leash run` ran the old build and the new one with pods in turn, on a virtual machine with 32 EPYC cores and no other work. *Held up* is how long its cores waited
for their host, summed over the turn, which also timed [an order](orders-to-400-sites.md#with-32-cores). The audit excused the missed ticks as the host's.

| real | held up, s | missed ticks | metres | fresh | jolts | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old, first seed | 824 | 75,275 | 0 | 0 | | | 40 |
| pods, first | 781 | 6,209 | 0.01 | 0.007 | 28 | 5,175 | 40 |
| old, second | 813 | 39,836 | 0 | 0 | | | 40 |
| pods, second | 412 | 11,083 | 3.88 | 0.330 | 3.1 | 93 | 34.4 |
| **old, third** | 1 | 0 | 8.51 | 0.887 | 0.50 | 8.7 | 12.1 |
| **pods, third** | 1 | 0 | 8.79 | 0.934 | 0.29 | 5.2 | 15.7 |

Only the last pair had a calm host, so only it compares the builds. There real processes drove within 1% of the simulator, with 0.02 less of fresh share, and about 30% more stops.
Pods gain in the ride, and not in the longest wait. No run met all of the aims.

## Each rule's gain by itself

Every robot moves, at 8 or 16 sites, on 22 GPUs in three pods, for 15 s, on an earlier build with a switch for each rule. The first column is a mean of two seeds, and the others one. Differences under 0.003 of fresh share, 0.04 jolts or 0.2 m are noise.

| taken out | 240 robots: fresh; jolts | 285: metres; jolts | 400: metres; jolts |
| --- | --- | --- | --- |
| nothing | 0.967; 0.20 | 10.9; 0.41 | 11.9; 2.6 |
| waiting for a short batch to fill | 0.964; 0.23 | 10.7; 0.47 | 11.9; 2.7 |
| homes by load, for homes at random | 0.958; 0.31 | 10.9; 0.41 | 11.7; 2.6 |
| credit beyond the slots | 0.966; 0.21 | 10.8; 0.40 | 12.0; 2.7 |
| the governor, for a fixed fill of 1.2 | 0.966; 0.21 | 11.2; 0.94 | 10.3; 1.8 |
| the relay's patience with a queued frame | 0.968; 0.20 | 10.7; 0.40 | 12.0; 2.7 |
| due times by speed, for one leeway for all late rows | 0.964; 0.21 | 10.8; 0.39 | 11.8; 2.7 |
| the bound on the queue | 0.966; 0.20 | 10.8; 0.41 | 12.1; 2.6 |
| giving up a late row early | 0.962; 0.35 | 10.5; 0.86 | 11.0; 3.1 |
| the cheapest smooth batch, for the fastest | 0.958; 0.27 | 10.9; 0.41 | 11.9; 2.6 |
| the limit on denser strides | 0.958; 0.26 | 10.8; 0.39 | 11.9; 2.6 |
| the lower threshold of a smooth ride | 0.964; 0.21 | 10.7; 0.45 | 11.9; 2.6 |

That fleet was too small to show some rules. The next table has 24 small sites in two pods, as means of two seeds. Differences under 0.1 m are noise.

| taken out | 25 GPUs: fresh; jolts | 20 GPUs: metres; jolts | verdict |
| --- | --- | --- | --- |
| nothing | 0.974; 0.12 | 10.96; 0.31 | |
| due times by speed, and the backoff after refusals | | 10.97; 0.31 | The backoff is gone. The due times went, and came back. |
| those, and the bound on the queue | | 11.07; 0.30 | gone |
| those, and the relay's patience | 0.976; 0.12 | **10.71**; 0.32 | It stays. We had guessed that it would be the first to go. |

Deleting the due times was a mistake. These fleets ride smoothly, so their rows have time to spare. On a rough ride most rows are late, and with no leeway none could wait for its batch to fill.
The estate on 18 GPUs fell from 10.2 m to 9.4, and drives 10.4 with the leeway back. No test shows that yet. The leeway is now a share of the plan, for the slow model's sake.

The backoff also did harm. It grew to exactly a robot's stride, so a refused robot could meet the same crowd each time.

## How long a row waits

A late row waited for 40% of a call, and relays planned on 9 ms of waiting, or 20 on a rough ride. Those figures suited eight GPUs of pi0.5, and two fleets lost by them.

- **A 350 ms model at expiry 500** drives for about 110 ms on each plan. Its rows waited for up to 80 ms, and each millisecond came out of the plan.
- **A pod of two GPUs** starts a call every 65 ms. Its rows gave up before a GPU could come, while the GPUs were 70% busy.

Both waits now follow from the time between a pod's calls, which is (rows - 1) / rows × call / slots. That gives 8 ms for eight GPUs of pi0.5, 20 for `batching`, and nothing for single rows.
A late row waits that long, and then for 9% of the time that its plan would drive. These are means of two to six seeds, which the rule was tuned on.

| | twelve sites on the slow model | the pod of two |
| --- | --- | --- |
| lone GPUs | 0.120 | 4.55 |
| the old waits | 0.085 | 4.33 |
| a shorter patience, by itself | 0.100 | |
| a longer patience, by itself | | 4.62 |
| the relay's planned wait, by itself | 0.090 | 4.43 |
| both | 0.116 | 4.63 |

The cost is the slow model's ride. It stops 450 times in 100 m on pods and 130 times on lone GPUs, though it has a plan for a third longer.

## Small sites in a short pool

On 40 GPUs, a third of the sites made most of the jolts. A site of eleven robots sees its share swing as they start and stop, and took each dip for a reason to ride roughly.
One lower threshold for all gave 10.84 m at 0.38 jolts, against 11.10 at 0.74. But the tenth on 45 GPUs then drove 10.97 m, and lone GPUs 11.07.
So the threshold falls with the root of a relay's number of robots, and not at all for a relay that has its pods to itself. The cost is 2% of the metres on 40 GPUs, and the worst site's fresh share, which fell from 0.70 to 0.60.

## Homes and distance

In the estate, hubs sent 63% of their frames to other zones, and half of all calls came on every third frame. A robot drifts so slowly that its first draw decides, and that went by the fourth root of what a pod gives it.
It now goes by the plain ratio. On two seeds that took the fresh share from 0.950 to 0.958, and the jolts from 0.27 to 0.23. One site on 22 GPUs did not change.
Favouring short paths outright gained the estate as much. But it left a cloud's pod idle, and one site then had 0.968 and 0.23 jolts.

## Why one rough site loses

`batching` still loses more than 2% in pods of 7 and 8. These runs have no tail, and one seed.

| | metres | from capture to model, ms |
| --- | --- | --- |
| lone GPUs, at 10 rows | 13.82 | 56 |
| the same, without the relay's choice of [the most urgent frames](urgency.md) | 13.35 | 55 |
| one pod of 15 | 13.63 | 63 |
| pods of 7 and 8 | 13.12 | 67 |
| the best of 40 variants of those | 13.29 | 60 |

Every call there comes just in time, so a millisecond of waiting costs 0.4%. Two queues have half the departures of one, which costs 4%. The relay also chooses which robots skip a frame, and has the next frame at hand.
A pod can only send a row back. [The variants](paths/pod-waits.patch) had the relay rank its rows for the pod, served late rows newest first, gave up sooner, and gathered for longer or not at all. Each traded waits for half-empty batches.
Whole slots with batches would close the gap. They would give up the smooth ride and the far pools that pods were built for, or need a switch between the two under load.

## What a lie gains

Eight sites, each planned at 2 slots, share 16 GPUs in four pods. Seven have 22 robots, and the liar 100. [The patch](paths/pod-lies-and-old-rules.patch) makes it lie. These are metres in 15 s, on one seed.

| the relay | its site | the other sites |
| --- | --- | --- |
| is honest | 559 | 2,296 |
| calls every frame urgent | 528 | 2,295 |
| books 115% of its credit; 300% | 556; 536 | 2,295; 2,296 |
| asks for 100 times what it needs | 561 | 2,301 |
| **also hides its other pods** | **1,056** | **1,681** |
| the same, if pods go by plans alone for 90% of what sites want; for all of it | 749; 603 | 2,124; 2,245 |

So only the last lie pays for a site that is over its plan. A site of 24 that was within its plan gained 8% by any lie about amounts, since all of its robots then drove.
No pod can tell that liar from an honest site whose robots are pinned to that pod, or which hears no other. Going by plans alone would give such a site one pod's part of its plan whenever the pool is short.
So each pod still gives the first half of what sites want of their plans by the keys alone, and that is the bound. A way on, not built: count a pinned site's unmet ask in its pod's load, so that other robots leave.

## Idle GPUs with real processes

`bench/gpu/pod 70 --gpus 4` ran once, with all processes on four cores of a loaded host, so this is only indicative. The GPUs idled for 4.9% of the time, and the aim is 3%.
The median gap between calls was 1.3 ms, or 1.6%, of which unpacking the request is 0.3 ms. A quarter of the gaps were over 4.6 ms. The same fleet idles for 2.8% in the simulator, where a queued call has no gap at all.
So over half is likely the batcher's own waiting for a batch to fill. Without that waiting, `batching` was 3% busier and drove 4% less far. Nothing was changed.

## Later figures

These seeds are new. The smooth fleets also gained from other changes, such as sending lost packets again. No promise broke.

| fleet, GPUs | source; seeds | metres | fresh; worst site | jolts | longest wait, s | aim |
| --- | --- | --- | --- | --- | --- | --- |
| small, 50 | 2ba8a83e; three | 10.23 | 0.981; 0.971 | 0.12 | 3.9 | smooth at 10.0 |
| | efcfadd6; one | 10.15 | 0.981; 0.968 | 0.12 | 4.0 | |
| the tenth, 60 | 2ba8a83e; three | 10.33 | 0.980; 0.975 | 0.13 | 3.5 | smooth at 9.8 |
| one site, 22 | 2ba8a83e; three | 10.39 | 0.978 | 0.15 | 3.4 | smooth at 10.2 |
| | efcfadd6; one | 10.74 | 0.978 | 0.15 | 3.2 | |
| small, 40 | efcfadd6; one | 11.08 | 0.802; 0.638 | 0.31 | 9.0 | 10.5 at 0.4 jolts |
| the whole region, 600, for 60 s | 82862f87; seed 1 | 9.98 | 0.9747; 0.967 | 0.13 | **6.5** | 0.975, and 6 s |
| | e7f192c3; seed 9302 | 10.06 | 0.980; 0.976 | 0.13 | **9.1** | |
| `batching`; without pods | efcfadd6; one | **11.67**; 13.27 | 0.44; 0.47 without | 2.2; 3.2 | 11.0; 10.1 | under 2% lost |
| twelve far sites on a 350 ms model that cannot cancel | efcfadd6; one | **1.34** | 0.580; 0.535 | 1.1 | 8.4 | 85% of one LAN's 1.87 |

- **The region** has not been run since the changes above. One group of pickers at the largest site had the wait of 6.5 s, and no other group's passed 4.2.
- **`batching`** lost 12% on that seed, of which about 3 are the luck of the model's tail. On the seeds that were tuned on, it lost 4 to 6%.
- **The far sites** drive 72% of one LAN's metres, and miss their aim. The first table's fleet was too easy: its model could cancel, and its robots had quick cameras.
  This one has a 40 ms camera and a 10 ms sync, and 505061d9 drives 58% on it. A quarter of the pods' work drives nothing, against 14% on the LAN.

### What stands in the far sites' way

These are means of two seeds. A plan must start within 500 ms of its frame, whatever its expiry, and the model takes 350 of those.

| 120 robots, 50 GPUs | metres | share of the LAN's | GPUs busy | of their work, in vain |
| --- | --- | --- | --- | --- |
| one LAN, whole slots | 1.83 | | 98% | 15% |
| twelve sites, pods of 10, 1 ms away | 1.58 | 86% | 86% | 16% |
| the same, 30 ms away | 1.31 | 71% | 84% | 26% |
| the same robots at one site, 30 ms away | 1.34 | 73% | | |
| twelve sites, one pod of 50 | 1.43 | 78% | | |
| pods of 10 that admit three tenths more; seven tenths | 1.39; 1.41 | 76%; 77% | | |

The path alone makes 11% more of the calls late, which leaves about 87% even for GPUs that never idle. No row has time to wait, so a pod of ten turns a quarter of its rows away while it idles for a sixth of its time.
The number of sites costs almost nothing. Admitting more fills the gaps, at the price of up to a fifth more stops, and still misses the aim, so it was left out.

`batching` without its tail drove 13.25 m in pods against 14.18 on lone GPUs. [Refusing at once](restarts.md#skipping-frames-in-place-of-turns) gave 13.15, and 13.49 with a longer wait for every row, which cost a rough ride on a quicker model 2%.

## Where the GPUs' time goes

Percentages of provisioned time for small sites. A row is priced at a fifth of a five-row call.

| | lone GPUs, 105 | pods, 50 |
| --- | --- | --- |
| idle: no frame is due | 9.0 | 0.8 |
| idle: a batch gathers, or is on its way | 15.2 | 5.3 |
| empty seats | 18.4 | 2.6 |
| the known row | 10.9 | 17.5 |
| trials | 1.5 | 2.3 |
| calls slower than the median | 1.2 | 1.6 |
| answers that drove nothing | 0.6 | 1.1 |
| plans that overlap by under a frame | 4.4 | 5.7 |
| plans that overlap by whole frames | 7.7 | 0.1 |
| **driven** | **31.0** | **63.0** |

A frame's 500 ms, as median and slowest 1%: camera 45 and 50, uplink 10 and 39, to the pod 10 and 21, queue 6 and 45, model 87 and 104, back 8 and 19, downlink 4 and 8, sync 11 and 12, tick 10 and 20. Its plan then drives for 260.
That table has not been traced again. The later runs' reports agree with it: 39 rows a second for each GPU, at 17 ms of known row for each four, is 17%.
The pool is within 9% of its limit. The largest loss left is the known row, which only larger batches spread. This curve ends at five rows.

## What failed

- **Putting trials off to a lull** saved 0.02 jolts a metre. It was taken out, since it delayed the finding of a mix-up by up to a second. The harm had come from GPUs that reach their 64th batch together, so each now starts its count elsewhere.
- **Sending alone every robot of an unanswered batch** cost `batching` 8%. Most such batches are withheld by the proof, at no robot's fault.
- **Counting no rejection against a GPU** let one that rejects every frame take 63% of its pod's metres.
- **Rationing retries by credit** left a pod's only robot standing, since a robot that cannot be served asks for none. Retries now go by the pod's load.

## Loops and constants

The aim was fewer of both, and was missed. The scheduler had 215 named constants at 505061d9. Pods took that to 224, and `server/pod` adds 29. The changes above remove seven constants and add two, and remove one loop.
To about 35 feedback loops, pods add four: the governor, homes, setting GPUs aside, and suspects.
A fleet on credit uses none of seven: the correction of fill, gathering and ranking at the relay, sending ahead, spare slots, the dice within a site, the pleas between sites, and the relay's timing of servers.

Those stay while lone GPUs do. [We took out 24 of the older rules](paths/pod-lies-and-old-rules.patch) together, and 22 tests failed. Nine that a short list of those tests did not miss were then looked at one by one:

| taken out | loss |
| --- | --- |
| the bonus for a load's first batches | 27 and 33% on two of the drawn warehouses |
| keeping a batch's size until another is 2% better | 8 and 2% on the same |
| denser strides in a short pool of few slots | 1 to 4% on each of four |
| ending a turn early once its robot has lost speed | up to 4% |
| avoiding a doubted server, with the first place for a robot that never finds a slot | up to 3% |
| judging a size by a whole turn | none on four, but [5% on another](urgency.md) |
| leaving useless tiers out of the load; allowing for batches that cannot fill | not run. Each has its own fleet, which its commit describes. |

So none of them went.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Credit

A pod lends **credit**: a fraction of its slots' time. [Plans, reserves and caps](../docs/sites.md#who-gets-the-slots) stay in slots. A pod divides its time in this order:

1. each site's reserve;
2. half of what each site wants of its plan;
3. all that each site wants, by the same share of each plan;
4. what is left, so that robots can start at once.

For example, a pod of 8 GPUs serves Leeds and York, each planned at 4 slots. Leeds wants 2 and York 12. Leeds gets nearly its 2, and York the rest.
A site's relays share its credit by their robots' weight, and [give turns](../docs/pacing.md) within it.

A pod with time to spare lends up to a fifth more than it has, and a full one lends less. Each robot keeps to one pod. Its turn starts at the nearest pods unless those are plainly fuller, and it then drifts toward the least loaded that suits it.

### The queue

A frame is due when its plan must leave to join the robot's running one. An idle GPU takes the frames that are due first: as many as their relay
planned on, or more if the first stays in time. While GPUs are scarce, a short batch waits briefly to fill. A late frame goes back after a wait that is longer in a small pod and shorter for a short plan. The robot then sends a newer one.

While relays ask a pod for at most a fifth more than it has, the pod spreads any shortage over the robots. A frame that would wait too long goes back as it arrives, in time for the robot's very next frame, which then goes first.

On a smooth ride, a pod whose next batch is already full hands a new frame back at once, and the relay passes the frame to a second pod. So pods side by side act as one queue.
A frame goes to a farther pod only if its plan would still be in time. Each such frame counts as `refused` in the first pod's [metrics](../docs/monitoring.md), which is healthy.

### When a GPU fails

Each GPU has its own [proof of batches](../docs/batching.md#each-size-is-proved-first), pace and version. [The metrics](../docs/monitoring.md) show its state.

| state | the GPU | the pod |
| --- | --- | --- |
| cold | is starting, reloading or dead | lends its share less. For the first 6 s it still lends that share, unless it was short already. So in a quick restart robots skip some frames, and take no turns |
| hung | has run one call for over 500 ms | likewise, until that call ends |
| slow | needs half as long again for one frame as the others for a batch | likewise, and gives it only copies of frames until it mends |
| failing | has failed two calls in a row, or relays find its plans over the limits and not the other GPUs' | likewise. If every GPU fails, the relays get the errors |

The frames of the failed calls are lost, and no others. A scenario can [strike single GPUs](../docs/scenarios.md#pods). A pod sets aside one GPU at a time for its plans, and tries it again after 1 to 16 s.

In a rollout, a pod offers the version of most of its GPUs. A pinned robot's frames go only to GPUs of its version, and only while the pod offers that version. So give a canary a pod of its own.
