# Relays that were restored from before a third joined steered through its hold

Area: orders. Status: open.

**Found by** a model testing orders.

**How it showed.** Two relays were restored with their configs, while the third was down. A new robot drove under a confirmed
hold.

**Cause.** The two heard all the members that they knew of.

**Fix.** Each server tells its relays which relays it lists. Until one list has no more relays than the site knows of, a relay is
not sure. Later lists are not doubted, so servers may list a relay before it first starts. A sealed copy that brings new orders
and names an unknown relay has the same effect, at any time. Models that tested this fix found three holes in it, now closed:

- Any name in `retired` excused one stranger. A retired relay now explains only its known addresses.
- One DNS name for all relays counted as one relay. Each address of one family now counts, unless the relay is alone.
- Before any server ran, two restored relays were sure between them. One then learnt the third's name, as from a mended config,
  and the other vouched for it. A robot drove 3.8 m. A relay now counts the members that its certainty rests on, and the first
  list that it agrees with ends that certainty if the count is short.

[No relay can know](../what-no-relay-can-know.md) of one that some server leaves out of its list.

[One attempt](../paths/own-interfaces.patch) had a lone relay doubt each address under a server's DNS name that is on none of its
interfaces, unless it is behind NAT. It closes the case, but stands a sound site, so it is not kept. Metres in 8 s, with real processes:

| the name's second address | as it is | with the attempt |
| --- | --- | --- |
| A forgotten relay's, which has a hold | 3.7 | 0 |
| The relay's own, on a second interface | 3.6 | 3.6 |
| On no interface, with no other relay, as a router's outer address is | 3.7 | 0 |

In the first and last rows, the relay has the same config, list and interfaces, and the address is as silent.

**Test.** `RestoredQuorum.*`, and the model's `NO_LISTS` and `NO_ROLL`. `tests/known-bugs/orders/relay-that-nobody-lists-is-missed.py`
shows what is left.

**Cost.** A relay that restarts waits if every server lists a dead address that no member or retired relay accounts for. That
includes a name with more addresses than the site has relays
([two for each](two-addresses-for-each-relay-stand-site.md)). A relay that is added to the configs before any server has run must
start before the site steers. Each server sends its list every 2 s, about 25 bytes for each relay, or 45 under a name.
