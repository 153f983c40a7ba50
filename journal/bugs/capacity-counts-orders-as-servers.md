# `leash capacity` knew no orders

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** Each order counted as one more server. An order for a range of robots was refused, or struck the wrong share
of a sample.

**Cause.** Every node after the relays was taken for a server, and only faults were fitted to the sample.

**Fix.** Servers are counted by role. Orders are fitted to a sample as faults are.

**Test.** `Capacity.TakesAnOrderForNoServerAndGivesItToTheSameShareOfASample`.
