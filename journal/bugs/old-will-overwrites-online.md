# An old connection's will left a driving robot `CONNECTIONBROKEN`

Area: orders. Status: fixed.

**Found by** a model that tried faults from other projects' reports.

**How it showed.** Behind two brokers, the state stayed so for good.

**Cause.** The robot said `ONLINE` once.

**Fix.** It reads its own `connection`, and answers a will.

**Test.** `test_an_earlier_connections_will_is_answered`.
