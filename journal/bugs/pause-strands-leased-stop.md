# A short pause halted the robot for good, if its stop node relied on a lease

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the ROS bridge.

**How it showed.** After a 2 s pause, the robot stood for the 40 s watched, and advised doing without a healthy
node.

**Cause.** Cyclone takes a lapsed writer for alive again only when data comes.

**Fix.** While a lease has lapsed, the latched reader is opened anew every 3 s, which brings data. That also renews
the manual lease of a node that has hung, so a lease that no fresh message backs must hold for 2 s before it counts.
The robot drives 5.5 s after the pause.

**Test.** `AddressBridgeTest.ALeaseThatLapsedCountsAgainOnceItIsRenewed`,
`StopTopicTest.AShortLeaseStandsInForRepeats`.

**Cost.** A publisher that is not latched must still speak again.
