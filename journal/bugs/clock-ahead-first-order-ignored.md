# An order from a wrong clock was ignored, however long it was repeated

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** A console whose clock was ahead, or a new command with a wrong clock that latched its word, could
not lift a hold. 0.3.0 obeyed both.

**Cause.** The first message could not be dated, and its repeats kept that date.

**Fix.** A repeat that can be dated also dates the messages before it. That left a lone first order from a clock that is
ahead, which looks just like one that waited through an outage. [Pings](../ros-orders.md#dating-an-order) now tell them
apart.

**Test.** `RulesTest.AnOrderThatCouldNotBeDatedCountsOnceARepeatDatesIt`,
`DatingTest.AFirstMessageIsFreshHoweverFarItsClockIsAhead`,
`RemoteBridgeTest.ARoundTripDatesTheOrdersOfANodeWhoseClockIsAhead`.

**Cost.** The pings.
