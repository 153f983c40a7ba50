# A lone relay behind a router waited for itself

Area: orders. Status: open.

**Found by** a model testing the operator's tools.

**How it showed.** Its robots stood, and no order was confirmed.

**Cause.** The keyring's address is silent from inside, as is that of a first relay which is down.

**Fix.** None. [One was built](../paths/three-guesses-about-orders.patch), and undone. Shared servers and operators said by which
address they had reached the relay, which saved that address as its own. But two relays behind one fail-over address then each
steered alone, and a robot drove 2.8 m under a confirmed hold. An arrival does not prove that an address leads nowhere else.

**Test.** `tests/known-bugs/tools/keyrings-outer-address-fails-orders.py`.
