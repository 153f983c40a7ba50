# Relays that were restored from before a third joined steered through its hold

Area: orders. Status: open.

**Found by** a model testing orders.

**How it showed.** Two relays were restored with their configs, while the third was down. A new robot drove under a confirmed
hold.

**Cause.** The two heard all the members that they knew of.

**Fix.** Each server tells its relays which relays it lists. Until one list has no more relays than the site knows of, a relay is
not sure. Later lists are not doubted, so servers may list a relay before it first starts. A sealed copy that brings new orders
and names an unknown relay has the same effect, at any time. Robots' lists are not used, since a robot that roams lists addresses
that are rightly silent. Two gaps are left. In one, no list has the third relay. spec/orders.pml found the other: two restored
relays hear each other and no server, and one then learns the third's name without its book, and is vouched for by the other. That
looks just like a new relay that joins. The model assumes that a server comes first.

**Test.** `RestoredQuorum.*`, and the model's `NO_LISTS`.

**Cost.** A relay that restarts waits if every server lists a dead address that no member or retired relay accounts for. Each
server sends its list every 2 s, about 25 bytes for each relay.

A model testing this fix found that any name in `retired` excused one stranger. A retired relay now explains only its known addresses.
One DNS name for all relays still counts as one relay, since its silent addresses may be second ones. Older servers send no list.
