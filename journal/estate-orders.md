# Orders for 2,000 customers, on hubs in several zones

Area: orders. Status: current.

## The problem

A site's relays keep one book, and one quorum of every relay that they ever heard. On hubs, each part of that fails.

| a site's way | on hubs |
| --- | --- |
| One quorum of all | Measured with 40: when 21 were lost, every robot stood within 2 s. Members are never forgotten, so hubs could not scale down |
| A quorum in each zone | A zone that returns steers without the orders that it missed, and robots move between zones |
| One book, sent whole | One shop's hold holds everyone. Customers read each other's orders, and one can fill the book |
| Any operator lifts any order | One customer frees another's robots |

## The design

**Voters.** The hubs that the estate's keyring lists vote: two in each of three zones. Four saves confirm an order, and a hub steers
while it hears three voters. So a lost zone blocks nothing. Other hubs are no members. The list is in a file, so nothing of
`Members` is needed. Hubs with different lists do not count each other.

**Catching up.** A hub is sure once it has the books of all voters, or of half that have been sure since they started. It stays so while it hears half.
A voter's save counts only once no hub, voter or not, can still steer on an earlier echo of that voter's without the order.

**Books.** Each site has a book, and the vendor has one. A hub numbers its changes, and sends another hub each book that has changed since
the number that the other has acknowledged. A message counts as an echo once all of its sender's books have come.

**A robot** gets one edition: its site's book, and the vendor's orders that are for its site. So robots did not change. It merges by id, so
the vendor has the series whose top bit is set, and a hub refuses a customer's order or lift in those. Otherwise a customer could lift a recall in its own book.

**Seals** are under the estate's secret, and cover the site's name. Any zone can check a robot's copy, and it restores that site alone.

**Roll calls, clears and desks** reach only the robots of the key's site. An order goes to the voters. A roll call goes to every hub that a voter has heard in the last 10 s.

**One site's cost is bounded:** 8 KiB in force, 64 KiB of lifted ids, 16 KiB of history, 32 links and two changes a second at a hub. Only voters write
new orders. If 54 hubs each took a different full book at once, the union would fit in no message, no echo would count, and every customer would stand.

## What lost

| option | why |
| --- | --- |
| Digests, for the estate or for each site | An echo counts only if its digest is one that the hearer has had. One customer whose book never rests keeps a digest of the estate from ever matching, so all stand. Digests by site need 16 kB in each greeting, or a tree |
| A `Replica` for each site | 2,000 marks in each greeting, and 2,000 files to sync |
| etcd | A second mechanism, which the simulator cannot run |
| One sure voter vouches for a hub, as at a site | Spin breaks it (`NO_HALF`): an order is confirmed after that voter's echo, and a voter that saved it is wiped and heard. With three voters the new rule is weaker than a site's: one that restarts needs both others |
| Counting each save as it is told | Spin breaks it (`NO_RECHECK`): a voter tells of its save, is wiped, and keeps others sure while the remaining saves come. So saves count only from voters that echo again in the same boot, which costs a round trip |
| Saving a hold aside at a hub that is not sure | That hub steers no customer, and the command reaches the other voters. It refuses, which is simpler |
| Changing the list one hub at a time | Four of seven and three of six need not meet. It needs a joint quorum, so today all hubs stop for it |

The two rules that Spin breaks were found by reasoning about six voters. Sites had both flaws, and now share the hubs' code for both: see [quorum](quorum.md).

## Four ways in which customers still met

| flaw | fix | what lost |
| --- | --- | --- |
| A hub's directory named each version whose robots gather, and a pin is a customer's own text | A customer's robot gets a directory with its own pin's gathering alone, under a digest of its own | Keeping the shared digest: a robot could test guesses against it, and would miss the news when its own pin changed |
| A roll call walked all of a hub's robots, at any rate | It walks one site's. Each site has two allowances: 500 requests a second, and roll calls at 50 µs for each robot, plus 1 µs for each byte of patterns for each robot. The prices are reasoned, not measured | An answer without robots: the command would take that for a hub whose robots all obey. So the hub applies the order, and stays silent. One allowance: a long roll call would delay the same site's hold |
| The vendor's `--site` with a slip exited with 0 | The site counts as a pattern that must fit a robot. Without `--wait`, the roll call ends at the first such robot, so a lost zone does not delay it | Refusing the order: keys are derived, so hubs know no list of sites, and a site's robots may all be off |
| Status went by an order's id, which a customer chooses | Status goes by id and site. A hub also refuses a customer's order whose names do not begin with its site, since status would count another's robots under it | Refusing an id that another site has: that would tell one customer of another's ids |

## The model

spec/hubs.pml has three voters and one other hub, and ten switches that each break it. As first written it passed three million states and was stopped.
Dropping the echoes of a hub that already has the order leaves 293,005 states, in 5 s.
Two voters pass too (`-DVOTERS=2`). Four had no error in 28 million states, by a bit-state search that was cut at its depth limit, so that is no proof. Six were not searched.

## Measured

| what | result |
| --- | --- |
| `leash order hold`, from start to exit: six real hubs on loopback, two shared cores, files in memory, ten holds each | A customer's took 0.09 s and the vendor's 0.09 s, at most 0.11 s. The same, 3 s after a zone was lost |
| A hold in the first 2 s after a hub is lost, or after the voters start | It waits for the old echoes to end, so up to 2 s. That misses the aim of 0.5 s for a site, and is the price of settling |
| A hold beside 2,000 sites' books, or beside a site that changes its full book without rest (virtual time, 1 ms a hop) | Under 0.5 s, and no hub stops steering |
| A twentieth of the estate with a zone cut off, three seeds, before and after | 7.78 and 7.82 m a server-second. Longest waits of 14.8, 12.8 and 12.3 s became 19.1, 14.0 and 10.5 s |
| Three scenarios with no hubs, one with orders, a wipe and a pause | The reports are byte for byte as before |

Ten rules were taken out of the code one at a time, and a test in tests/relay/estate_orders_test.cpp failed for each. The first rate was ten changes a second.
One restless site then cost eight hubs about twice the processor time that it does now, since each change comes back from every hub.

## Left to do

- Changing the list of voters without a stop.
- The search and tools/outside give no orders with a customer's key, and have no doctored records of a crossing.
- Status is by zone. It warns that an order's names fit no robot when that robot is in another zone.
- Nothing has been timed over long paths, on slow disks, or with more than eight hubs. A restless site's cost to a voter grows with the number of hubs.
- Each change rewrites the hub's whole file, which may not pass 64 MiB. That is some 700 sites with every limit reached.
- The vendor cannot list or lift a customer's orders with its own key.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A site's limits

A site's orders in force may take 8 KiB, which is about 100, and holds a third more. Its history keeps 16 KiB, and a hub takes two changes a second from it, after a burst of 50. A hold counts toward that rate, but is never refused for it.
A hub answers 500 requests a second from one site's operators, and fewer roll calls for a large site. Commands that ask more take longer, and other sites' commands do not.
A new hold has a rate of its own, and always gets a link: past 32 commands of one site, an older command gives way and dials again. Up to 32 desks that watch a robot keep their links.
