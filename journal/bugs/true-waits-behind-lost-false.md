# One lost false delayed the next true

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** After 0.12 s of loss, a Fast DDS node's true took up to 0.8 s to brake.

**Cause.** Once one reader of a writer is reliable, Cyclone keeps later messages from all its readers until the lost
one is resent.

**Fix.** The best-effort readers have an instance of DDS to themselves. Their numbers put the three
readers' copies in order. 24 presses then braked within 0.02 s. With
two instances on a subnet, a Fast DDS writer turned to multicast and its words no longer arrived, so data is now
unicast.

**Test.** `RemoteBridgeTest.AnOrderDoesNotWaitBehindOneThatWasLost`,
`StopTopicTest.ATrueIsObeyedAheadOfAWordThatWasLost`.

**Cost.** A second participant, with its threads and ports. Each order is sent to the bridge twice.
