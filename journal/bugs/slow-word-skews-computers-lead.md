# A late word or a slow ping skewed what the bridge knew of a computer's clock

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the last fixes to the ROS bridge. It was never released.

**How it showed.** One word that an outage held up erased a known lead of 8 s, so a console that started in a later outage lifted
a later hold, and the robot drove 2.5 m. A node that left while pings took 2 s made the next node's instruction seem that
much older, so it was passed over.

**Cause.** The lead that times a stop node's words is set afresh at each ping. It was also taken for the computer's own.

**Fix.** The computer's lead is kept apart: the least that its messages prove.

**Test.** `DatingTest.AComputersLeadOutlastsAWordThatWasHeldUp`, `DatingTest.ASlowPingGivesAComputerNoLead`.

**Cost.** None.
