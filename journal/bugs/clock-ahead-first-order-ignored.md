# An order from a wrong clock was ignored, however long it was repeated

**Found by** a model testing the dating of ROS orders.

**How it showed.** A console whose clock was ahead, or a new command with a wrong clock that latched its word, could
not lift a hold. 0.3.0 obeyed both.

**Cause.** The first message could not be dated, and its repeats kept that date.

**Fix.** A repeat that can be dated also dates the messages before it. **One case is still open:** a node whose clock
is over 0.5 s ahead says its first order only once. A stamp from the future shows no delay, and a silent node sends
nothing else with a stamp, so that order looks just like one that waited through an outage. It undoes nobody else's,
and the bridge says so.

**Test.** `RulesTest.AnOrderThatCouldNotBeDatedCountsOnceARepeatDatesIt`.
`tests/known-bugs/ros/clock-ahead-lone-order-ignored.py` shows the rest.

**Cost.** Such an order counts after 5 s.
