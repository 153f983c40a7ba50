# Counting turns, in place of a price

Area: pacing. Status: current.

## The problem

Release 0.2.0 set a price on a slot-second, and steered it by about 14 feedback loops. On 120 drawn
warehouses it drove only 1 to 3% further than 0.1.0, and it had cliffs: an uneven site of 10,000 robots
fell by a third when a shift arrived, and never recovered. With [cells](cells.md), one relay sees a whole
pool, so it can count what each turn needs instead of finding a price.

## Options

Both designs were built on cells and run on the same gate, in `leash sim`. Site figures are geometric
means of metres and longest wait, against the better of 0.1.0 and 0.2.0 on each site.

| | the price, mended (4479f7b) | counting, as first ported | counting, as shipped |
| --- | --- | --- | --- |
| sites 1 to 120: metres, wait | 1.041, 0.93 | 0.896, 1.07 | 1.054, 0.86 |
| the worst of them | 0.94, 1.35 | | 0.97, 1.27 |
| 60 sites with pins, zones and gentle robots | 1.087, 0.87 | | 1.14, 0.79 |
| `empty`, m per server-second | 0.234 | | 0.238 |
| `strict-board` | 0.104 | | 0.101 |
| `uneven` | 0.263 | | 0.256 |
| `batching` | 14.6 | | 14.0 |
| small pinned groups: worst speed, wait | 0.57, 52 s | | 0.74, 20 s |
| worst loss from adding servers, at `max_accel` 0.4 | 60% | | none |

The price was measured before ticks were [held to real time](milliseconds.md), except on `strict-board`,
where that cost it 5%. Counting won on the population and on its worst sites. It loses 2 to 4% on
three rows, and it did not stay small: the mends below took back the whole saving in lines.

## Wrong guesses

| guess | what happened | what replaced it |
| --- | --- | --- |
| Counting needs no feedback. | Small errors in each turn's need added up, and a full tier made every frame late. | One loop for each tier moves its fill, by idle slots against waiting frames. |
| Oldest frame first is fair. | On a short pool a queue stood, and every frame was too old. | Newest first, and a frame gives way to the next. |
| A robot can keep one fixed stride. | Camera phase and tails decide whether two leases join. | Each frame is asked for when it is ripe, by a forecast of the calls in flight. |
| A mean lease predicts a robot's speed. | It was three times too gloomy: speed depends on runs of leases that join. | A forecast that branches on each call's outcome. |
| A few levels of haste can spend spare slots. | They jumped over the best strides. | A lead time for each stride. |
| Measuring the queue, and learning each turn's overrun, will help. | Neither showed on the gate. | Both were deleted. |
| A robot should have a seat on one tier. | It was within 1% of sharing them. | Tiers are shared by rank. |
| A frame should skip a slow tier while a fast one idles. | It lost 2 to 4%. | A frame goes to the tiers that it is ripe for. |
| Ranks can be strict. | Like robots fell on both sides of a boundary, and `wifi-mixed` collapsed. | Neighbouring ranks count as one. |
| A robot's uplink time stays known while it waits. | One frame held up at a cold start starved it for 40 s. | A robot that seems slow sends a frame every 3 s. |
| Tiers are few. | 60 model versions took a whole core. The simulator charges no processor time, and hid it. | Tiers of like speed are weighed once. |
| Robots report honestly. | A review found reports that held a turn for ever. | Patience and forfeits are bounded. |
| A server is judged well by its tier. | Twenty quick, wrong servers founded a tier, excused each other, and cost 12%. | No tier excuses more than half of the answers: 0.7%. |
| A tier may be booked to 110%. | Three fast servers among 20 gave 166 to 212 m by seed. | 103%: 174 to 220 m, and the worst site rose from 0.94 to 0.97. At 100% the sites lost 0.5%. |
| Any idle slot is worth a try. | Among many cells, four relays raced for each. [Real machines](real-machines.md#a-shift-arrives) lost 14%. | A relay with enough slots does not race. |
| A robot's first turn can always come within the longest wait. | Robots that need minutes for a metre, and whose plans all fail, took turns and shares first: the rest lost 29%. | Such a robot keeps its long gap, and has no share until it has driven. |

## The radio

On mixed tiers a robot sent a frame for each tier that it might get, and half of its bytes reached no server. That
was the suspected cause of a [loss on real machines](real-machines.md#a-shift-arrives).

| `uneven` | m per server-second | bytes that reach no server |
| --- | --- | --- |
| a frame for every tier | 0.256 | 49% |
| each early frame drawn at random, as often as its tier has calls | 0.246 | 16% |
| the same, 1.5 times as often | 0.258 | 19% |
| evenly spread draws (golden ratio), 1.5 times | 0.260 | 18% |
| **and tiers that were not drawn get no frame at all** | **0.264** | **15%** |

We expected to pay metres for the bytes, and gained 3%. Slow tiers now idle a little, and their poor leases no longer
break a robot's run.

On `batching` 29% reached no server. Parity and heartbeats are 12 of those points. Another 7 came in the first seconds,
while servers spent half of their time proving batch sizes and every robot sent every frame.

| tried on `batching` | result |
| --- | --- |
| Oldest frame first | 8% fewer metres, and more waste |
| Larger batches when the queue is long | 8% fewer metres: the planned size is at the edge of joining leases |
| **Oldest first among frames under 0.55 of a period old, and a lower fill** | the same metres, 22% waste |
| Skip frames after each miss | 19%, but the sites lost 2%: small pools live on retries |
| Skip frames whenever the queue is long | One site fell to 0.31. Skipped robots' stale frames kept the queue long, beside idle slots. |
| **The same, only on a batching tier with no idle slot** | 19% |

## What was taken out, and what came back

Each rule was switched off on 84 sites, and then on the rows and tests.

| rule | without it | |
| --- | --- | --- |
| Like robots take denser strides at different yields | no change on the sites, but 19% on a fleet with a 10 fps camera, whose next stride needs twice the slots | kept |
| A tier's last slot is not shared between ranks | no change on the sites, but a unit test's fast tier went to the wrong robots | kept |
| A new prospect as soon as slots are left over | no change | deleted |
| No wait for a batch while half of the slots idle | no change on the sites, but a lone frame waits beside idle slots | kept |
| Counting on a retry after a failed call | no change on the sites, but 1.2 stops in 100 m at expiry 1,500, against 0.7 | kept |
| Looking ahead along the line, to cut or draw out turns | 0.3% on the sites, but 1.2% on `empty` and 2.3% over its first minute | kept |
| A frame may take a spare slot on a faster tier | 0.7% on the sites | kept |
| A robot that fell short of its metre goes first | the worst waits rose from 1.19 to 1.37 | kept |

Heavy robots got 0.86 of their share for two reasons. Any stumble ended a long turn, and only their turns could be
cut, since the others' were a bare metre. Mending both gives 0.89. Never cutting gives 0.94, for waits 5% longer on the
worst sites. Release 0.2.0 gave 0.97, with a wait of 31 s against 19.

## Cliffs that the sites did not draw

300 further fleets were drawn more wildly: 2 to 100 robots, cameras of 5 to 30 fps, servers of up to 48 slots, wide
spreads and heavy tails. Against 0.2.0, 26 of them drove under 0.9 times as far. The sites had shown none of it.

| cause | mend |
| --- | --- |
| One wide server's pace was reset by chance | [measuring-models.md](measuring-models.md#one-wide-server) |
| At 30 fps on a real board, turns needed 5.9 slots where 7.2 were forecast, and a fifth of 300 slots idled (site 295: 0.84) | A large tier's fill may rise to 130%: 0.96 |
| A slow board whose calls are mostly late missed eight in a row by chance, and got one trial in 15 s | Calls that were likely to be late do not count: the longest wait on `few-fast` fell by two fifths |
| A relay remembered the slow frames of a robot that had left it during an overload, and called it too late for ever | It forgets them after 15 s |

Site 295 was one of 120 that had not been looked at, so those are no longer unseen. The worst wild fleets still open
have a 5 fps camera in step on four slots (0.7), or one server whose calls are so often late that it is taken for a queue (0.2).

## Still open

- Three or four pinned robots on a version of their own get 1.7 to 2 times the others' speed. Ten on six
  servers get 0.8.
- The sparest stride is not always the one with the best yield. Two robots on four slots can then take turns where
  both would fit.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

A **tier** is a set of servers that are alike in model version, speed, distance and batch size. See `src/relay`.

| step | rule | file |
| --- | --- | --- |
| Predict | For each robot and tier, find which frames add most distance, and the slots that they take. A jolt counts as a loss, and an eased stop is never counted on. | `timing/` |
| Share | Divide the slots by [weight](../docs/tasks.md#priority), and pass on what a robot cannot use. That gives each its turn and gap. A robot that would crawl, under 15% of its top speed, weighs less. | `scheduler/fairness/shares` |
| Start | Take robots as they fall due, while three quarters of each turn fits. Those that few tiers suit book first. | `scheduler/fairness/line`, `bookings` |
| Book the air | A turn must also fit its [radio cell and its site's line](../docs/airtime.md). A robot that lacks air holds up nobody in another cell. | `scheduler/media/airtime`, `resource` |
| End | End a turn once it has had a metre and its time, unless the robot would stand for under 3 s. End it early if the pool shrinks, the metre does not come, or its instruction keeps changing. | `scheduler/turns` |
| Spend the rest | Give spare slots to more frequent calls, while those add speed. | `scheduler/bookings` |
| Freshen | At an expiry over 500 ms, call sooner, until plans are as fresh as at 500. That takes up to three quarters of the slots and two fifths of a cell's air, and stops while frames queue or the relay is busy. | `scheduler/freshness` |
| Ask | Tell each robot its next useful frame. A slower tier needs an earlier frame, so robots take turns to send one: three for every two calls that the tier can make. Likewise only three count on a faster tier for each of its calls. While a batching pool is far behind, they skip five frames after a miss. | `scheduler/frames` |
| Dispatch | Give an idle slot the frames that are due. If they do not all fit, take those whose robots would lose most by waiting for their next frame. So a robot that gathers speed goes before one that stands. A frame waits a third of a frame period, or a little over half for a batch. While its plan stays as likely to be in time, it may wait an eighth of the time between its robot's calls, or a whole period for a batch. | `scheduler/dispatcher` |

On [a pod](../docs/pods.md), a relay books credit as it would slots, and sends each frame at once to its robot's pod (`scheduler/homes`).

**Weights win over waits.** A robot whose share cannot buy a metre in `max_wait_s` waits longer. So does everyone,
if the pool cannot. A robot too slow for that has no share until it first drives.

A robot that may not pass 0.14 m/s is owed only what it can drive in 7 s. A robot is owed no metre while its last three plans all tell it to stand,
or once its plans have stayed under 0.1 m/s for as long as a whole turn on the spot would take, or half as long as a turn may wait for its metre.

A robot that parks, or is held, keeps the time that it had waited.

A pinned robot books only its version's tiers. Others may use those too, unless the pinned need them all.

### What corrects the predictions

| what | how it moves |
| --- | --- |
| each tier's *fill*, the share of it that may be booked | From 60% up to 103% for one slot, and 3% more for each further slot, to 130%. It rises while booked slots idle, and falls while frames wait. |
| the length of turns | Up to 30% shorter while the line runs late (less if most turns are a bare metre), and 50% longer while it is early. A robot that has lost its speed stops sooner. |
| each robot's *debt* | A turn that ran over shortens the next ones, and a short one lengthens them. A large debt costs whole turns. It fades over five minutes. |
| each tier's [batch size](../docs/batching.md) | Twice a second, it becomes the size that would drive the fleet furthest: small on an ample pool, large on a short one, and smaller again where turns are so short that robots mostly gather speed. |
| latencies | Each tier's distribution is learnt from about its last thousand calls. A server whose speed or distance changes moves to another tier. One that cuts its slots makes its tier start afresh. |
| each robot's delays | Camera, radio, disk and ticks are learnt from its frames and heartbeats. One too slow for any tier gets no slots, until one frame is quick enough. |
| the length of plans | It is learnt for each robot and version. If plans end before the expiry, calls come sooner. |
| the relay's own load | An [overloaded](../docs/relay-cost.md#overload) relay books fewer slots. |

Between relays, [servers lend slots and robots move](../docs/architecture.md#nobody-is-in-charge).
