# Scheduling by value and price

Area: pacing. Status: replaced by [counting.md](counting.md).

[counting.md](counting.md) replaces this design. It had replaced those in turns.md, strides.md, lanes.md, renewals.md and allowance.md.

## The problem

The first scheduler was within a tenth of its ceiling on a uniform, ideal fleet, and broke anywhere else.
With a third of the fleet hopelessly late, the rest drove 4% as far. Six pinned robots drove at 18% of the
others' speed. A later expiry could cost 49%. It had about 120 constants and nine feedback loops, and could
not batch.

## Two designs

Both ran every row of `bench/pacing.py` in the simulator, with the same robots. The first two columns are
two seeds; the last is the mean of three to seven, on the commits just before this file's.

| | first design (0b0b676) | pared down (e86d550) | value and price |
| --- | --- | --- | --- |
| empty: m per server-second; wait | 0.231; 16.7 s | 0.230; 17.0 s | 0.228; 17.1 s |
| strict-board | 0.104; 34 s | 0.104; 35 s | 0.100; 42 s |
| uneven: metres; wait | 7,590; 36 s | 6,940; 31 s | 7,740; 22 s |
| the healthy robots' metres beside late ones | 0 to 16% | 95 to 98% | 99 to 100% (one seed) |
| mixed-boards: off its weight; wait | 19%; 25 s | 2%; 38 s | 5%; 36 s |
| canary: pinned robots' speed; wait | 18%; 105 s | 59%; 37 s | 77%; 33 s |
| useless-servers: metres; their time at work | 93%; 76% | 98%; 14% | 100%; 4% (one seed) |
| half-cut-relay: wait | 24 s | 28 s | 17 s |
| `max_accel` 0.4 on 3 to 12 servers: mean metres | 7 | 22 | 51 (one seed) |
| expiry 1,000: m per server-second; jolts | 1.62; 1.41 | 1.52; 0.55 | 1.51; 0.67 |
| oversized: server time against HAProxy | 1.9 | 1.0 | 1.16 |
| in-step: m per server-second | 0.216 | 0.217 | 0.209 |
| batching | 3.8 | 3.7 | 13.8 |
| lines in `src/relay` | 3,925 | 3,288 | about 4,600 |

The pared-down design drops lanes, fillers, strides and the surplus loop, and adds six small rules. It is
the smaller, and as good or a little better on a uniform fleet. We kept value and price, since it alone uses
servers of different speeds, and it batches by the same rule. It did not come out smaller, as we had hoped:
the rule is 200 lines, but learning latencies, clocks and blame, and making several relays one market, is not.

## What went wrong

Commits 977ad1b to eb17284 have each constant as an environment variable.

- **A price alone is no admission control.** The first version drove 0.188 on empty and 0.05 on three servers.
  A start looks cheap, but commits 2.6 slots for seconds. The price saw that only later, so load came in waves,
  and everyone missed their metre together. Hence the line and its room.
- **Idle slots say little in a small pool.** Every relay saw the same free slots and started a robot on
  them. Announcing each start, to decay like a local one, still jammed. Adding up the turns' needs did not.
- **One noisy server made a tier of its own**, and every robot waited for that phantom's faster answer. An
  alternative now includes the wait for its slot.
- **We compared a frame only with later frames.** On uneven it then took a cheap slow server and lost its
  speed: 7,060 m, against 7,750 once the same frame on other tiers counted.
- **The price settles below what a slot is worth.** It is set by the slowest robot that goes on, so short
  strides and small batches looked affordable while others waited. Marking them up gave batching 19%.
- **We capped the price at three times cruise.** Twenty fast servers among 180 were worth more, looked cheap,
  and the fleet fell from 0.28 to 0.16.
- **A call at mean cruise was our unit of value.** On a real board a call at full speed is worth twice that, so
  turns ran on and waits reached 55 s, for 0.120 m per server-second. That trade is there for a longer `max_wait_s`.
- **The robot's count of metres is not the true one.** Keeping the wait from every point of its last metre
  needs no guess of where the true marks lie.
- **A robot could stand for ever**, in three ways: its frames were always asked for just ahead of its late
  camera; its estimated lag went negative; and one held-up frame made it seem to crawl, so that it was never
  asked for another. The search found two, and a real run the third.
- **A bad spell poisoned the shape of latency** for a thousand calls. It is now dropped when calls keep beating it.
- **Keeping a poor relay's idle slots for it** starved small pools, where one robot needs every relay's slots.

## What each part is worth

Change in metres with the part off, on eb17284, three seeds. Small pools vary by about 3% from noise.

| without | empty | strict-board | uneven | batching | also |
| --- | --- | --- | --- | --- | --- |
| momentum in ripeness | -0.7% | -23% | -3.7% | -1.9% | |
| the markup | -0.1% | 0 | -0.9% | -19% | |
| the cost of waiting in the price | -0.1% | 0 | -0.3% | -3.4% | in-step -2.7% |
| allowing for other relays' starts | -0.6% | -1.5% | -0.2% | -4.3% | |
| credit in bids | 0 | 0 | +0.4% | 0 | waits 3 to 10 s longer |
| yielding to a more overdue relay | 0 | 0 | 0 | 0 | waits 26 s longer on six servers |
| the shared price | 0 | 0 | +0.5% | -0.8% | waits 7 to 10 s longer on canary, half-cut and nine servers |
| the gain of a retry | 0 | 0 | 0 | 0 | stops on real-board 6.1 to 6.6 |

A speed term in owed bids, a lateness term in the price, and a smaller credit for a turn's end showed nothing,
and are gone. We also removed bringing on the turn of a robot that is owed much, and put it back: no scenario
in that trial had a heavy robot that takes turns.

Small fleets in `tests/pacing/mechanisms_test.cpp` show most parts by their absence. They showed no gain from
hurrying, credit in bids, putting a debtor's turn off, comparing tiers on one frame, or the pinned lending level.
Only unit tests cover those. Sending part batches early cost three robots on one server a fifth of their metres.

## Beliefs that outlived their cause

Others' tests found four late, each a fleet that stood beside well servers. `tests/pacing/recovery_test.cpp` has them.

| belief | why it lasted | stood for |
| --- | --- | --- |
| a server is slow, from calls that spanned a pause | its probe was due after the whole time for which it had been unused, which never comes | 30 s |
| robots would only crawl, from one slow call | they were not stranded, so nobody sent probes | to the end |
| a server is slow, from given-up calls alone | answers over a slow robot's limits were not timed | 36 s |
| a model queues its calls | calls cut short by a small budget passed for quick ones, and the server left for a survey | 4 s |

A fifth was the robot's. With real processes a few robots of empty waited 27 to 54 s, which pauses, jitter and single
disk stalls did not reproduce. A spell of syncs just under 100 ms did: the relay took the robot to crawl and put its
turn off, and the robot timed its disk again only above 100 ms. It now does so from 25 ms, and the longest wait in
that case fell from 70 s to 30. The real runs' records were gone, so this cause is inferred.

Our first mend of the second counted every slow fleet as stranded. The search then found late robots' probes taking
two thirds of a three-slot pool.

## Slow boards on a mixed pool

On real machines some of 10,000 robots waited 100 s for their first turn. We did not trace those, but found a
like case in the simulator: a robot with a late camera suits only the fastest tier, and stands in its line. Everyone
else's frames fill that tier at its top price, so it never has room. A first frame that was held up would do the same.

1,000 robots on 500 servers of 300, 350 and 430 ms, two seeds of 70 s; the slow ones are extra:

| | 100 with a 60 ms camera: their wait, all metres | 100 with 30 ms | 30 with 100 ms |
| --- | --- | --- | --- |
| before | 60 s, 8,032 | 43 s, 8,169 | 42 s, 8,226 |
| start them without room, up to the tier's size | 70 s, 7,219 | 46 s, 7,695 | 46 s, 7,923 |
| **others' bids count less while that line is more overdue** | 32 s, 7,748 | 30 s, 7,997 | 28 s, 8,185 |

Starting them anyway only jammed the tier. The metres that are lost go on serving robots that drive half as far.

## Still weak

- uneven is 1.2 times retuned timer turns, against a goal of 1.3, though at 22 s of wait against their 58. By our
  sums the pool's ceiling is about 8,400 m.
- canary waits 33 s: its four servers hold one turn at a time, and each robot's first includes turning round.
- In other small pools pinned robots drive 56 to 83% as far as the rest, against a goal of 80.
- strict-board and in-step drive 3 to 4% less far than under the first design with the same robots.
- `leash sim` takes about twice as long, mostly in working out gains.
