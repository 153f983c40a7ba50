# A release that began to repeat during an outage lifted a later stop

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** The radio came back after a person had stopped the robot, and it drove 3.7 m.

**Cause.** The first repeat that arrived was taken for the first that was sent.

**Fix.** DDS's message numbers show the loss. The release is then as old as its publisher's last other word, or as that
publisher.

**Test.** `RulesTest.ARepeatWhoseStartWasLostLiftsOnlyWhatIsOlderThanItsPublisher`.

**Cost.** If a node spoke while the bridge could not hear it, its next word may not undo another's order. The bridge
says so.
