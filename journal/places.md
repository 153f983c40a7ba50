# Places, lines and paths in the lab

Area: lab. Status: current.

## The problem

Large operators have many small sites, and GPUs elsewhere. A scenario could say that only with `link` and `cut` faults: no line had a
rate, jitter always reordered, and every node began with every relay's address. An earlier prototype read a table of delays and links from a
file that a script had worked out, so the equipment did the product's job of choosing links. Like [the radio](shared-radios.md), places are
built before the mends and then frozen. [The manual](../docs/radios-and-places.md) has the rules and today's figures.

## Decisions

- **A line passes packets on in runs of at most 0.25 ms.** Whole bursts would cross two lines one after the other, and so take twice their
  time. Single packets would cost an event each, and a batch is about 170. Through one line, a burst's last packet is exact.
- **A path keeps order across all of its flows,** as one tunnel does. So a busy path's jitter is mostly delay. `scenarios/far` keeps its
  `link` faults, whose jitter reorders, since that is the harder case for DTLS's replay window.
- **Each place's relays are a cluster by themselves.** One mesh for the region would need paths between sites, and would steer robots to
  other sites. With separate clusters, 0.4.0's configs express `shares_servers = false` exactly: such a server lists only its own relays, and
  can learn of no others.
- **A shared server lists every site that it can reach,** and the product chooses among them. Giving each server one site would drive
  better today, but that is scheduling, and the equipment must not do it.
- **`reserved_slots` did nothing** until [keys could say it](sites.md).
- **`mid_cycle` draws from a long shift.** A random moment is likelier to fall in a long trip, so the stretch is drawn in proportion to its
  length. The region then starts with 56% of its pickers on a trip, and needs no warm-up of several trips.
- **A scenario with places is sharded from 500 nodes,** and not 2,000, since each place has a relay at work. The tenth took 112 s on one
  core, and 60 s on five, for 198 s of processor time. Use `--jobs 1` for several seeds at once. The radios and lines were under a tenth of
  the profile, apart from copying.
- **The search holds these draws against their own run without faults,** since a radio or a distance may limit them more than their pool.

## 0.4.0's scheduling on it

Commit 8736670. No run broke a promise. `scenarios/far`, seeds 3301 and 3302. The earlier prototype had 4,093, 3,763, 2,845 and 1,686 m at 0, 10, 30 and 60 ms.

| scenario | metres | per server-s | fresh | jolts a metre | stops in 100 m | longest wait, s | unused bytes | moves a minute |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a-gpus-08` | 4,097 | 11.4 | 0.882 | 1.79 | 0.6 | 3.5 | 13% | 0 |
| `a-gpus-09` | 4,279 | 10.6 | 0.938 | 0.97 | 0.2 | 3.7 | 11% | 0 |
| `b-rtt-010` | 3,809 | 10.6 | 0.815 | 2.83 | 2.5 | 4.2 | 25% | 0 |
| `b-rtt-030` | 2,846 | 7.91 | 0.632 | 2.73 | 20.4 | 7.0 | 23% | 1 |
| `b-rtt-030-jit2` | 2,138 | 5.94 | 0.497 | 3.29 | 32.8 | 9.2 | 22% | 1 |
| `b-rtt-030-jit2-loss` | 2,214 | 6.15 | 0.502 | 3.29 | 25.7 | 8.0 | 19% | 0 |
| `b-rtt-060` | 1,829 | 5.08 | 0.429 | 3.86 | 33.0 | 9.9 | 28% | 2 |
| `c-robotrtt-060` | 3,548 | 9.86 | 0.763 | 3.73 | 5.9 | 5.9 | 56% | 0 |

The prototype's scenarios of several sites, made with `cut` and `link` faults, give what they did: 2,114 m for eight sites on 30 GPUs, and 9.35 m per
server-second for 300 robots on far pools.

The tenth, seed 1:

| fault | metres | per server-s | fresh | jolts a metre | stops in 100 m | longest wait, s | unused bytes | moves a minute | worst site's fresh | pace from second 3 | 5 s after its end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 28,808 | 8 | 0.715 | 2.14 | 28.1 | 14.4 | 30% | 6,079 | 0.410 | 100% | 100% |
| `zone` | 25,758 | 7.16 | 0.630 | 2.36 | 32.9 | 21.8 | 32% | 5,082 | 0.291 | 75% | 93% |
| `cloud` | 27,621 | 7.67 | 0.679 | 2.23 | 28.3 | 18.8 | 30% | 5,456 | 0.378 | 92% | 102% |
| `line` | 27,942 | 7.76 | 0.689 | 2.48 | 32.8 | 21.0 | 31% | 7,094 | 0.541 | 95% | 96% |
| `thin-line` | 28,377 | 7.88 | 0.700 | 2.05 | 27.5 | 26.2 | 29% | 6,487 | 0.269 | 93% | 106% |
| `radios` | 26,100 | 7.25 | 0.625 | 2.25 | 30.2 | 25.4 | 30% | 4,738 | 0.403 | 68% | 108% |
| `relays` | 27,418 | 7.62 | 0.679 | 2.11 | 31.5 | 51.1 | 30% | 9,750 | 0.139 | 90% | 98% |

The whole region, seed 1, drove 287,261 m: 7.98 per server-second, with a fresh share of 0.703, 1.58 jolts a metre, 14.8 stops in 100 m, a longest wait of
57 s and 19,555 moves. The pool was 76% busy. The site of 3,000 robots had a fresh share of 0.38, and the others 0.71 to 0.96. My guess is that
servers spread themselves over relays and not over robots. The fresh share fell from 0.77 to 0.68 through the run, so a short run flatters it. It took 371 s on five busy cores, 1,512 s of
processor time, 4.5 GB of memory and 0.9 GB of disk.

The tenth was not run as real processes, since its robots need about ten cores. A region of 200 robots was: see [shared-radios.md](shared-radios.md#checks).

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Radios and places in a scenario

A message first crosses its own link: the group's `delay_ms`, `jitter_ms` and `loss`, or 0.1 ms between relays and servers, as any
`cut` and `link` faults leave it. It then crosses the sender's radio, the sender's line, the path, the receiver's line and the
receiver's radio, where it has them.

### Places

With places, each table of robots, servers and radios needs a `place`, and `[relays]` has no `count` or `join_at_s`. The target `relays`
means all places' relays, in the file's order. A line counts IP packets and ignores marks. No message of a path overtakes another, even
between other nodes, so on a busy path most messages take nearly the whole jitter.

Each place with relays is [a site](../docs/sites.md), and in `leash run` has a keyring of its own. A place with robots and no relays is a customer's site, with
its own keys, and the relays of places with no robots are then [hubs](../docs/hubs.md). A group's `weight` is that of its keys, and so sets [the customer's plan](../docs/hubs.md#share-the-pool). Nodes know a customer's robot as `PLACE/GROUP:N`, and records as `GROUP:N`.
A scenario may have 10,000 places, and as many radios and groups. Nodes are told only what a config or a key would say:

| node | what it is told |
| --- | --- |
| a relay | its own place's relays. A hub also gets two hubs of each place that it has a path to. Those are its voters, so give every two zones a path |
| a robot | up to three of its place's relays. A customer's gets two hubs of each place that it has a path to, and no distances. With no such hubs, it gets the nearest place's relays. A place with unshared servers takes no other's robots |
| a server | up to three of its place's relays. With `shares_servers`, its own site and each that it has a path to, with their shares |

By default a site plans for a quarter more than its robots' share of all slots, less its own. A customer's robots count for each place whose hubs they are told of. That is lowered if reserves leave too little of the
pool for [what each site is owed](../docs/sites.md#who-gets-the-slots).

### With real processes

Processes named `leash-carrier` run the radios and lines: one for each 200 nodes, or one on each of [several
machines](../docs/running.md#on-several-machines). Nodes hand their packets to a carrier. The carrier gives them to the receiver's own socket when
they are due, from an address in 127.64.0.0/10 that stands for the sender. That needs no root. If over 1% come 5 ms late, or a
carrier's socket overflows, the report has a caveat. That judges only the carriers: nodes that lack processors drive less with no caveat.
Allow a core of their own for each 60 robots of [the region](../docs/radios-and-places.md#the-region), or 80 that [share processes](../docs/running.md#more-robots-on-one-machine).

On several machines, each radio and line runs on the machine of the first node that uses it. So keep a place's robots together, and a packet changes machine once.
A line with no limit runs on every machine, for that machine's nodes, and keeps order only among those. To lose a zone, use a fault such as `power_loss` or `line_down`.
