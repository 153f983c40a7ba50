# A hold that a node sent as it woke was lost

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A node said true 3 ms after a pause of 12 s. The robot drove on.

**Cause.** The node had no reader for a moment, and a publisher that came back was not doubted.

**Fix.** A publisher that comes back must tell its count again. [The design](../ros-counts.md) has the rule.

**Test.** `LossTest.APublisherThatComesBackToAnyReaderMustCountAgain`.
