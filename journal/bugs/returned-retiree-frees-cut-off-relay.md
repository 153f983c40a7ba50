# A retired relay that returned let another steer through a hold

Area: orders. Status: fixed.

**Found by** a model checking a record of orders.

**How it showed.** Of three relays, one was retired and later ran again. Another was then cut off, and steered a robot 4 m through
a hold that the first two confirmed.

**Cause.** A relay counted the retired one while it heard it, and so promised to hear two. In the silence it counted two members
again, and kept only the promise to hear one.

**Fix.** A promise never counts a retired relay. Of two hearsays of a promise the smaller stands, since the returning relay
remembers the larger.

**Test.** `Quorum.IsNotMadeWithARetiredRelayThatReturns`.
