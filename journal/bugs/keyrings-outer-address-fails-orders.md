# A lone relay behind a router waited for itself

Area: orders. Status: open.

**Found by** a model testing the operator's tools.

**How it showed.** Its robots stood, and no order was confirmed.

**Cause.** The keyring's address is silent from inside, as is that of a first relay which is down.

**Fix.** Shared servers and operators say by which address they have reached the relay. It saves that address as its own. Until
one has come, [it cannot tell](../what-no-relay-can-know.md).

**Test.** `test_a_lone_relay_learns_its_outer_address_from_whoever_comes_by_it`.
