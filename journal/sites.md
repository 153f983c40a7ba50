# Sharing slots between sites

Area: sites. Status: current.

## The problem

A server linked to four relays in all, and lent by robots' weight. With eight sites, four never moved. One site's burst cost each other site 58%.
On the region's tenth, the worst site had a fresh share of 0.41, and robots changed relay 6,000 times a minute. [site-keys.md](site-keys.md) has the keys, and
[the manual](../docs/sites.md) the rules.

## Links

An earlier prototype linked each server to four *cells*, from a table that a script had worked out. A server cannot know cells before it has links, so
here it draws six *sites*, by a hash weighted by planned slots plus 5, and follows each site's own directory. Six and 5 were not tuned.

A small pool cannot cover many sites by chance, and a site that no server has drawn can tell nobody. A visiting link would find it, at the cost
of endless handshakes. Instead a server doubles its sites while one of them hears under six servers. It never narrows again, since a site would
take its silence for a death.

Shelters stay: they serve robots that reach only a reserve within one site.

## Shares

A site's level is (the worth that it holds, less 0.7 for each cell) over the lesser of what it wants and its plan. The 0.7, and 5% of worth for
each 10 ms, are the earlier prototype's. Robots' weights are left out, since a site's keyring can issue any.

The tenth, seed 1, for 25 s after 15. The last three rows also send calls ahead, book the air and have no known row.

| | per server-s | fresh | worst site's | jolts a metre | stops in 100 m | longest wait, s | relay moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 8.09 | 0.770 | 0.528 | 1.92 | 22.5 | 11.1 | 1,806 |
| **sites, by themselves** | 8.76 | 0.808 | 0.733 | 2.32 | 10.2 | 8.3 | 0 |
| the same, with 0.2 for 0.7 | 9.16 | 0.836 | 0.786 | 2.28 | 5.8 | 5.6 | 0 |
| each relay pleads for itself | 9.86 | 0.935 | 0.901 | 0.73 | 2.6 | 3.8 | 63 |
| **each pleads for its whole site** | 9.90 | 0.937 | 0.907 | 0.66 | 2.3 | 3.8 | 2 |
| the same, with 0.2 | 9.87 | 0.938 | 0.887 | 0.67 | 2.3 | 4.2 | 0 |

0.2 drives further on a pool that is far too short, since it rounds up less for small sites. Once the pool sufficed it lost at the worst site, and after a
lost zone its pace fell to 79% where that of 0.7 stayed at 84% or more. So 0.7 stays. A fleet with no sites drove the same 505.9 m before and after, to the last digit.

**The ceiling.** With 90 GPUs in place of 60, the fourth row has a fresh share of 0.957 and 0.42 jolts, and drives no further. So better lending could win
two points of fresh share at most. The rest is lost elsewhere, probably on the radios.

**A wrong guess** was that each relay could plead for its own part of its site's plan. One stray robot at a standby was owed a slot, which the steering
relay took by the rule within a site, and then lost to another site. Slots moved 6 times a second. By whole sites they move under once a second.

## Relays that lie

No server can count what a site holds from the others, and there is no master. These were weighed, on paper:

| option | why not |
| --- | --- |
| Each slot has an owner by hash, who gets it on demand | No lie helps, but a site that is due three slots owns none one time in twenty. |
| Each server divides its own time by the plans | Exact in the long run, but slots must keep moving, and a site cannot keep to its near pool. |
| Servers pass sealed counts to each other through relays | Each node's traffic grows with the region. |
| **Believe relays, until a site says that it lacks what it is owed** | Chosen. It costs nothing while the pool covers what is owed. |

A server then goes by its own record of the last 10 s. The same rule gives sites turns when there are fewer slots than sites. Against a relay that always says
it holds nothing, the others keep over 85% of what they are owed. With turns a quarter as eager they kept 83%. The liar gets the rest of the servers that link to
it, which is an open bug.

Two mends for that were weighed, and not built. Letting only a hashed share of servers lend to a capped site needs the pool's size, which no server knows.
Or honest relays could add up the loans that servers report, and accuse a site that passes its cap. But the liar could then accuse honest sites, and in a large region no relay hears
enough servers to count. [region.md](region.md) has later changes to the levels, and the whole region's figures.

## Faults

`bench/media.py tenth --seeds 7301`, a seed that nothing was tuned on. No promise was broken. Sites did not yet book their lines, or choose a smooth ride.
[places.md](places.md) has the same before.

| fault | per server-s | fresh | worst site's fresh | jolts a metre | longest wait, s | pace from second 3 | 5 s after its end | struck site | other sites |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 9.89 | 0.938 | 0.915 | 0.67 | 4.4 | 100% | 100% |  |  |
| `zone` | 9.46 | 0.866 | 0.833 | 1.34 | 6.2 | 86% | 102% |  |  |
| `cloud` | 9.75 | 0.907 | 0.885 | 1.04 | 5.1 | 94% | 101% |  |  |
| `line` | 9.72 | 0.911 | 0.869 | 0.93 | 5.4 | 94% | 101% | 86.8% | 100.0% |
| `thin-line` | 9.49 | 0.883 | 0.625 | 0.91 | 22.6 | 86% | 103% | 20.2% | 98.2% |
| `radios` | 9.08 | 0.817 | 0.649 | 0.75 | 23.9 | 68% | 109% | 35.9% | 99.7% |
| `relays` | 9.54 | 0.894 | 0.601 | 0.65 | 23.6 | 88% | 103% | 17.9% | 100.4% |
| `burst` | 10.4 | 0.862 | 0.620 | 0.86 | 28.3 | 115% | 102% | 217.9% | 100.2% |

In `radios` and `relays`, the struck robots can reach nobody for 20 s. In `thin-line` they can, so its wait and its 20% are misses: the relay overfills the line.
The wait in `burst` is mostly that of added robots that have left, which the audit counts until the run ends. On seed 7411 it was 33.5 s, and 15.8 s
when they stayed, for 30 s. The added robots there use no radio, so that only the pool is short.

At commit 635ee7cb, with both, on seed 7303 for 25 s after 15: 9.84 m per server-second, a fresh share of 0.962, 0.20 jolts a metre, 2.0 stops in 100 m and a
wait of 6.2 s. The worst sites had 0.949 and 0.29 jolts. With a thin line for 15 s, its site kept 55% of its metres and the others 99%, and the wait was 10.8 s.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Who gets the slots

- **Near slots are preferred.** A slot counts for 5% less with each 10 ms of round trip, and goes where it counts for most.
- **A site borrows only model versions that its robots can use.** A slot that can drive none of them, for its version, its inputs or its server's failures,
  counts toward the cap, and not toward the plan or the reserve. At its cap, a site trades such a slot for another, and is briefly one slot over.
  Other sites may take all such slots but one. Pinned versions that outnumber the cap's slots take turns of 4 s.
  A fallback takes another version's slot only until it has been tried.
- **Small sites are dear without [pods](../docs/pods.md).** Slots are lent whole, so a site with one moving robot takes at least one. A site takes its first two slots at any
  distance. It then prefers slots beside those, so that its calls share batches.
- **A site asks for enough slots for [a smooth ride](../docs/pacing.md#smooth-or-far)** while `ride` is `"auto"`, even when the pool is too short for one.
- **A server links to six sites,** and to three relays at each. The sites are drawn by hash, in proportion to their plans. So in a large region a
  site can borrow several times its plan, but not the whole pool. If a site hears under six servers of a version, those servers link to up to 48
  sites, until they restart. If a pool cannot reach some sites, leave those out of its key with `--site`.

### Watch the region

| finding | meaning |
| --- | --- |
| `pools_silent` | The relays answer, but every shared server has fallen silent, or robots take turns and none was ever heard. The servers may be down, so the line reads `silent`. A region gives one such finding for all those sites, and counts the pools' slots as lost. |

| finding | meaning |
| --- | --- |
| `line_thin` | Packets to three quarters of the site's shared servers queue for over 15 ms, or over 3% are lost. Or the line is too thin for the site's frames. A delay that stays the same for 30 s is taken for a longer route. |

| finding | meaning |
| --- | --- |
| `capacity_lost` | Replicas of a pool fell silent without draining, and others have not made up their slots. It is a fault from a quarter of all slots, or [of all servers](../docs/operating.md#the-verdict). A new replica makes up for nothing if another drains within the next 30 s, or drained since the loss was found and in the last ten minutes, as in a rollout. |

### An elastic pool

Scale on a watcher's `leash_fleet_elastic_slots_wanted{model_version}`, summed over sites. That is `leash_fleet_slots_wanted`, less the slots of
working servers that are no pool's replicas. The figure stays within the site's `--max-slots`, or at 1, unless the site has replicas of its own.

- The figure is what the moving robots need, and a quarter more, rounded up at each relay. It falls to 0 when no robot wants to move.
- While no robot of a relay can be served, no server counts as working for it.
- With no server of a version, the figure is 1 for each relay whose robots want that version. The true figure follows once a server has been timed.
- There is a series for each version that is served or pinned. Robots with no pin count under the versions that serve them, or else under those of the
  servers that fail, or under `any` if there is no server.
- A site has no series while a running relay is out of sight. Its demand is then not known.

Each model's probes ask the pod's server [whether that model answers](../docs/monitoring.md#health-and-metrics). So a rollout replaces the next pod only once every model of the last is warm, and a model
that has answered nothing for a minute is restarted. So are all four if their server is down for a minute. No probe depends on a relay, so a cut line holds no rollout up.

Neither file has been run by a container engine
or a cluster: the tests run the manifest's config, probes and renewal of its secret as plain processes.

### Findings and the elastic pool

| finding | meaning |
| --- | --- |
| `no_relay` | None of the site's relays answers. From outside, a cut or choked line and dead relays look alike. |
| `pools_silent` | The relays answer, but every shared server has fallen silent, or robots take turns and none was ever heard. |
| `line_cut` | Other sites hear shared servers, and this site hears none, none of one pool, or only those at the site. If the line works, the servers' logs say whether their key is refused. Give a site that should borrow nothing `--max-slots 0`. |
| `no_share` | Robots stand, and the site hears shared servers that lend it nothing: its cap is 0, other sites' reserves fill the pool, or the pool has fewer slots than there are sites. |
| `wrong_site` | An address that was given as `SITE=` leads to another site's relay. |
| `line_thin` | Packets to three quarters of the site's shared servers queue for over 15 ms, or over 3% are lost. Or the line is too thin for the site's frames. |
| `capacity_lost` | Replicas of a pool fell silent without draining, and others have not made up their slots. It is a fault from a quarter of all slots, or [of all servers](../docs/operating.md#the-verdict). |

A site borrows near slots first, and only model versions that its robots can use. A slot that can drive none of them still counts toward the cap.

A rollout replaces the next pod only once [every model](../docs/monitoring.md#health-and-metrics) of the last is warm, and a model that has answered nothing for a minute is restarted.
