# A repeated stop by hand passed for a dead stop node's successor

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The only stop node died. A person sent true at 10 Hz, ended that and released `stop`, and the
robot drove with no stop input.

**Cause.** Any watched newcomer ended the vacancy, whatever it said, and nothing restored the vacancy when it left.

**Fix.** There is no vacancy to end. The topic is clear only while it has as many watched sources as it needs, and
only a publisher that has said false is a source.

**Test.** `StopTopicTest.AHandIsNoSuccessor`, `RandomHistories.TheRobotDrivesOnlyWithEverySourceAndNoStopByHand`.

**Cost.** None.
