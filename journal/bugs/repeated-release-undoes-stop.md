# A release that was left running undid a later stop

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** After a restart or a 4 s pause of the bridge, the next repeat deleted a saved stop by hand.
`fault` and `without` came back in the same way.

**Cause.** A repeat was known only by an arrival from the same handle in the last 3 s, in memory.

**Fix.** A publisher, by GUID, gives each release once, until it sends an empty message. That is saved. A release
that is first heard in the 5 s after a start or a pause is refused, since it may be older than what it would lift.

**Test.** `RulesTest.APublisherGivesEachReleaseOnceUntilItSendsAnEmptyOne`,
`BridgeTest.AReleaseThatIsLeftRepeatingUndoesNoLaterStop`.

**Cost.** A node with a release button must send an empty message between releases.
[ros-orders.md](../ros-orders.md) says why silence cannot do that.
