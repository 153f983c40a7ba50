# Cells

Area: relay. Status: current.

## The problem

Release 0.2.0 spread every fleet over all its relays, and had them share prices and loads so as to act
as one. That worked for 400 robots on 200 servers. Two relays on 24 servers drove 30% less far than
0.1.0, a batch was split four ways, and a canary's robots waited a minute. One relay alone did better in
every such case, and one core paces 1,250 robots.

## Options

| option | verdict |
| --- | --- |
| More exchange between relays | Each addition had mended one case and added a feedback loop. |
| An elected master | An election stands between a fault and the takeover, and needs a majority. |
| A fixed order by name | A relay that returns would move the whole fleet a second time. |
| **As few relays as the fleet needs; those that have the robots come first** | No election and no stored state. Robots fail over as before, and the order follows them. |

The price is that a relay's fault strikes every robot of a small site. In the first version the p99
stall in `failover.toml` rose from 220-320 ms to 380-1,520.

## The takeover

Figures are from `leash sim`: the share of the earlier pace in each second after the steering relay of
a short pool fails, as a mean of three to six seeds. They were taken while the scheduler was changing, so
compare only within a row.

| what was wrong | the mend | before | after |
| --- | --- | --- | --- |
| Slots drifted to the new relay by a tenth of the gap in each 100 ms. | A server weighs a move on each fresh `Need`, by the chance that would level the relays if all servers drew at once. | killed: 56 60 80 | 90 86 109 |
| The standby resumed every robot that had a call in flight or had just driven: 90 turns where 55 had run. It then evicted 35, and forgot all debts. | The robot carries a ticket with its turn and its account. | drained: 94 82 86 | 97 91 94 |
| A relay that was cut from its servers started and ended hundreds of turns before its robots next asked. | It tells all robots at once, and they ignore what else that echo says. | cut: 50 32 84 | 63 72 89 |
| It took 110 ms of silence to believe that. | It goes by the gaps that it has seen, down to 25 ms. | cut: 67 77 97 | 88 83 106 |
| The standby guessed the phase of each robot's ticks, and for 2 s booked 3.3 slots for 2.7. | It thinks again at the robot's first frame. | | |
| That did not end it. The standby had timed no call, and its first belief about their spread also led to the denser stride. It evicted four turns of 100 on an ample pool, for 1.3 s. | Copies of answers say how long each call took. | killed: 72 75 90 | 76 90 104 |
| The last frame before the failover went to the dead relay, and the next was up to 67 ms away. | The robot sends it again. | median p99 stall: 290 ms | 260 ms |
| With one slot lent, every share was tiny, and 22 of 52 turns ended at once. | A resumed turn cannot end for 300 ms. | | |

In the end, over four seeds, the p99 stall in `failover.toml` is 286 ms for a kill, 290 for a pause, 260 for
a cut from the robots and 281 for a cut from the servers. Single runs range from 220 to 341; those of 0.2.0
range from 200 to 381.

What remains is physics. A robot needs about 100 ms to be sure, so every driving robot brakes once, and
all gather speed together.

Tried and dropped:

- **Probing every 12 ms, not 25.** It gained 8 points in the first second, and about 40 ms of stall. But
  robots then left a relay whose echoes were suddenly 40 ms late, and no longer left one that lost a
  quarter of them, since the next probe's echo hid each loss. Probes are 21 ms apart.
- **Admitting nobody for 400 ms after a takeover, or evicting sooner.** No gain.
- Not built: letting the standby call the failover when many robots probe at once. A stall of 40 ms on
  the relay's host would then move the fleet.
- **Telling the next relay which calls are in flight.** At expiry 1,500 it then asks for fewer frames at once, but 27 of
  400 robots stop where 25 did. With no fault, 11 stop in as long.

Much of the stall's p99 is no stall at all. With no fault the same figure is 200 to 360 ms, from the
model's tail. Now that a fault strikes 100 robots and not 25, it reads higher for the same harm. Over
twelve seeds it is 269 ms with no fault and 267 to 289 with a kill, and single seeds range from 220 to 420. The fault
itself adds two spells of about 120 ms, in which the share of ticks with no lease rises from 15% to nearly half.

## A large site loses a quarter of its relays

On [real machines](real-machines.md#a-shift-arrives) the pace fell again in the second and third seconds. A quarter
of that site does the same in `leash sim`, with `[network]` at 1 ms and relays at `cpu_factor = 2`. Two relays are killed,
which is 28% of the robots with seven cells, and 20% with ten. Figures are % of the earlier pace in each second,
as a mean of two seeds.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cells of 300 | 86 | 90 | 81 | 98 | 99 | 96 | 93 | 93 |
| and dials spread over 3 s | 87 | 93 | 103 | 99 | 100 | 100 | 97 | 95 |
| and fill corrected while robots arrive | 88 | 96 | 103 | 101 | 102 | 101 | 99 | 97 |
| and cells of 225 | 94 | 98 | 101 | 100 | 100 | 102 | 103 | 100 |

Detection and lending were not the trouble: both are over in 300 ms. After 1.3 s every node that had lost a link
dialled another, and the handshakes overloaded relays that had just gained a third more robots. Later, each new cell
booked 95% of its slots where 75% was right, and could not learn that while robots trickled in. Smaller cells cost
1.2% of the metres with no fault. None of this has yet run on real machines.

## Wrong guesses

- **Robots would leave a lossy relay by majority.** The fleet stayed split. A reserve that shelters
  strays now claims the cell, sooner the more it has. A fixed 5 s left a lossy site at 55% for four.
- **Cells need no borrowing.** Fleets of 1,400 or more lost 3 to 5%. With idle slots offered to the other
  cells, two cells drive within 1% of one relay.
- **Gathering pinned robots in one cell is enough.** The other cell took their servers between frames,
  and a canary drove at 0.009 m/s against 0.026 on a lone relay. Those slots are now shared out by the
  pinned robots alone, and other cells leave them be: 0.023.
- **Every version should gather.** All 1,500 servers of a large version would then link to the same four
  relays. Only a version with under 16 slots for each cell does.
- **Whoever has the robots at start-up may keep them.** That was whichever relay answered first, so no
  run could be foreseen. A robot now counts toward a relay's place only after 2 s.
- **An upgrade needs no care, since unknown fields are skipped.** Nodes of 0.2.0 choose relays by hash.
  With over four relays, their servers would have missed the one that steers. So every relay steers while
  any such node is heard. `bench/upgrade.py` checks that with real processes.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Nobody is in charge

| question | who decides | how |
| --- | --- | --- |
| Which relays steer? | each relay, from the others' counts of robots | [One for each 225 to 600 robots](../docs/deploy.md#relays-that-steer-and-reserves). Those that already have robots come first, so the relays soon agree, and [poorly served](../docs/networks.md#how-a-robot-chooses-its-relay) ones last. |

### Relays that steer, and reserves

A pool that is split between relays is used badly, so a site steers with as few relays as it can. It uses one for up to 600 robots, two for
1,200, and one more for each 225 beyond. Run one relay more than that. The relays choose their own duties, and `leash status` shows them.

| duty | meaning |
| --- | --- |
| steering | The relay has robots and slots. A new site picks steering relays in order of name. |
| standby | The next in line. Beside one steering relay, the standby hears every robot and server, and takes over in about 100 ms. Beside several, a failed relay's robots first go to the others. |
| reserve | The relay has no robots or slots, which is healthy. |

A relay that joins or returns replaces a steering relay only if that one hears the servers poorly. If some robots leave a lossy relay, or
cannot reach it, the rest follow them. A few robots that reach only a reserve get slots there. If relays cannot hear each other, each
side steers its own robots. At a site that gives orders, [a side with under half of the relays stands](../docs/orders.md#how-a-relay-catches-up).
