# Useless servers took every probe

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** Nine servers turned slow, and one recovered. The lone robot had no plan in 45 s: the slow ones got 108
calls, and the good one none.

**Cause.** Probes took the last due server in a hash map's order, from a list that was refilled every 100 ms. One busy
server also ended the search.

**Fix.** The server that has gone longest without a call is probed first, and busy ones are passed over.

**Test.** `Probes.ReachTheOneGoodServerAmongManyThatStaySlow`.

**Cost.** None.
