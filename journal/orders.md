# Operators' orders

Area: orders. Status: current.

## The problem

The only way to stop 400 robots was to kill the relays, which took 2.2 s and blinded the page. An earlier prototype sent holds and limits through an
MQTT broker. It held 400 robots in 0.3 s, but a restarted robot drove while 99 stood. When the broker died just after a lift, 59 of 100 robots kept
the old limit. No log said who had ordered what. The fault in each case was that an order was a message, and not state.

## The design

Every node keeps a *book*: the orders in force, and the ids of all that were lifted. Merging is a union, so no old copy can undo anything, and no
node is in charge. Each heartbeat, offer and greeting has the book's digest, and a relay sends the whole book to whoever has another. That is the
directory's feed, which now also hurries after a change. The robot works out which orders bind it, since only the robot knows its position in time.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Agreement | A union, confirmed by two disks | Raft: two relays, the usual site, would take no hold while one is down. |
| Lifted ids | Relays number orders in series, and the book has runs of numbers. 20,000 orders and lifts leave under 50 bytes. | Random ids: 8 bytes each for good, on every robot's radio. A horizon in time: it lifts an old order that only a relay which is down has. |
| Who numbers an order | The first relay to answer, at the cost of one round trip | The operator's computer: a restored counter would reuse a lifted id. Each relay by itself: a retry would give two orders, and one lift would leave the other. |
| What a robot is sent | The whole book | Only its own orders: a robot that moves to a stale relay cannot tell a lift from ignorance. |
| Clearing a fault | An order that names that fault's random id | A bare "clear": replayed, it would clear a later fault. |

These alternatives were reasoned about, and none was built.

## A relay that returns while its peers are down

With an empty disk, it cannot tell this from a new cluster whose other relays are yet to be installed. There it must steer at once, as 0.4.0 does.
Always waiting for peers would also leave a site of two relays standing after any power cut that kills one.

But a relay cannot steer without servers and robots. So those save the book too, under a MAC that only relays can make, and a relay uses no server
that knows more than it does. The first idea was that they keep only a digest. That shows a relay that it is behind, but not what it lacks: a lone
relay that lost its disk would stand for good, and one stolen robot could claim any digest. Sealed copies also bring back an order that reached a
robot and no relay's disk, which `list` could otherwise never show.

That rests on servers which have kept the book. It is now `catch_up = "anyone"`, and [a quorum](quorum.md) is the default.

## Checks

**The model,** spec/orders.pml, found one flaw in this design. A relay counted a peer as heard
for good. It could hear A, miss an order that A and B then confirmed, hear B after a wipe, and believe that it had heard all. Now a peer counts
only if it was heard in the last 3 s. The model has no time, so it treats a relay that has begun to catch up as one that is running and cut off.

**The search** ran 3,000 trials with no failure. Its judge first failed 198 of 1,000. Those that were read were its own errors: it took a log's
record to be from the start of its tick, called a plan that brakes fully toward a new limit too fast, and went on judging a hold after its lift.
With one rule of the code taken out, 300 trials gave:

| rule taken out | failures | also tested by |
| --- | --- | --- |
| a held robot gets no plans | 29 | a real robot whose radio drops the order |
| a robot merges, and does not replace | 29 | |
| a relay takes sealed copies | 1 | real and simulated relays that return alone |
| a robot must confirm its orders first | 0 | a real robot whose radio drops a limit |
| a relay waits to catch up | 0 | a real relay with an old disk and new servers |

The search misses the last two because a book arrives well before any plan can. **Real processes** passed nine storms of kills, wipes, restores
and cuts, in which the wheels' record was checked against the operator's.

**The judge's three mends excused too much:** a hold's first tick, any speed in a limit's first 300 ms, and all once a lift had begun. A model that had not
written the judge tightened it. It now goes by tick numbers, for as long as the log shows the order. Each command over a limit must be slower than the
last, and braking commands count too. A robot's restart may neither end an order nor bring one back. Then 1,500 trials passed. With limits 0.02 m/s too high,
101 of 300 failed. With robots and servers that forget their files, none did, but the judge catches that in `OrderedFleet.StaysHeldByWhicheverKindOfNodeKeepsItsDisk`.

**A book of 48 KB** reached a real robot through 5% and 20% loss, since large messages get parity. In three tries at each, `hold --wait` took at most 0.17 s, and the
robot drove within 0.14 s of the lift. The fuzz targets `order-book` and `operator` ran 1.3 and 0.5 million inputs with no failure.

## Speed

From the start of the command to each robot's first tick under the hold, by bench/hold.py. The first three rows had all nodes on 4 cores of a busy virtual
machine, with their files in memory, and five holds in each run.

| fleet | half of the robots | 99% |
| --- | --- | --- |
| 200 real robots | 36 to 51 ms | 61 to 83 ms |
| 300 | 46 to 64 ms | 95 to 132 ms |
| 400, with the cores about 90% busy; two runs | 56 to 101 ms | 132 to 228 ms |
| 400, on 32 cores that other work shared | 27 to 34 ms | 43 to 58 ms |
| the simulated tenth of the region | 144 ms | 158 ms |
| the simulated region, with the operator 26 to 34 ms from each site | 150 ms | 169 ms |

The aims were 100 ms for 400 real robots, and 300 ms for the region. Both are met, given cores enough. On a LAN the floor is about 30 ms: 8 to start the
program, and up to 20 for the tick. The rest grows with the robots on each core, so it is likely their queue for the processor. A higher priority
for the relays (99 to 186 ms), and no push over standby links (112 to 196 ms), made no clear difference, so neither was kept. In the region, four
and a half round trips are nearly all of the time: three for DTLS, one for the id, and the order's way there.

While no order was ever given, each heartbeat and offer has 3 more bytes, and nobody waits: `scenarios/failover.toml` gives the same
report, byte for byte, with the wait to catch up taken out.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Learn whether it worked

- In a relay's first 3 s, the command may wait for robots and other relays to find that relay.

### Files and limits

A relay's file exists once the relay knows of another relay or an order, or has heard a robot at a site that gives orders. The other files exist once an order is given.

A reason may have 500 bytes, and an order 16 KiB. Orders in force may take 48 KiB, which is about 700 orders, and holds may take 16 KiB more. A region's hold or limit takes 8 bytes more for each site. The ids of
lifted orders are kept for good. All those from one boot of a relay take about 12 bytes.

### Clearing faults, and moving nodes

| verb | effect |
| --- | --- |
| `model VERSION` | Only that version plans, in place of the robot's own pin. Of several orders, the latest stands. `--fallback VERSION` plans while the first cannot. Without `--force`, some server must have the version, and each site a server of the fallback, or of the version if there is no fallback. |
| `clear` | Clears the [faults](../docs/robots.md#a-base-that-does-not-follow) that a relay knew of when the command began, and no later fault. The command waits, and names each robot that is silent. A robot takes a clear only within 1 s of the command's asking, and with `--area` only if it knows itself inside. It is refused if no base has a fault. |

| if | then |
| --- | --- |
| a relay moves to another site | The relay refuses to start until its file is moved away. A new keyring with the same site's name, or again with none, is taken for the same cluster, which keeps its orders. So move the file away when a relay moves between clusters that are no sites. |
| a robot moves to another cluster | The robot keeps its orders, and status gives their ids. End one with `leash order lift ID --force`. A later `model` order outranks the old one, going by the clocks of the operators' computers. A robot that brings the lift of an order which stands at its new site gets no plans: give that order anew. |
| a server shows a copy from another cluster, or under a retired secret | A relay cannot check that copy. The relay takes its site for one that gives orders. So delete `KEY.orders` when you move a server to another cluster. |

### Several sites

- **Shared servers bring a site the region's holds and limits that it missed,** as soon as they reach that site and one that has the order.
  The site takes such an order only if the giver's key works there. No server or relay can forge or change one.
- **Other sites need the watcher:** those that share no server, or that joined after the order. So give the region's watcher a key of its own: `leash watch ... --key watcher.key`. Every few seconds,
  the watcher takes each of the region's holds and limits to any site that missed it or has joined since. A site that missed one drives until then.
- **A site that joins a region with an operator holds its robots,** by an order that `list` shows. The watcher lifts that order once the site has
  all of the region's orders. With no such watcher, `repeat` each of them, and then lift the hold. A site that returns, or takes a removed site's name, does the same.
  So does each site that joined while that one was away, since it may lack that site's orders. `leash keys` names them all.
- **Status shows the fault `orders_differ`** while a site lacks an order that is for the whole region. Run `leash order repeat ID`, or repeat
  the lift. The watcher copies no lift, `model` or `record`, no order that any site has lifted, and none to a site that has revoked its giver.
- A copy keeps the order's id and giver. If `list --json` finds only copies, it adds `copied_by`.
- A key that lacks one of the region's sites makes the command exit with 5, and name that site. Issue the key again. A key that was issued
  with `--site`, or from one site's keyring, gives orders for its own sites alone. Such a key cannot `repeat` a region's order, and its lift of one
  exits with 5, since the order stands elsewhere.
- `model` waits 1.5 s for a site that is out of reach, and then changes the other sites. The command names that site, and exits with 5. `repeat` the order when the site is back.
- A lift goes to every site, since a robot may have moved. It must be durable at the order's sites, or with `--force` at all.
