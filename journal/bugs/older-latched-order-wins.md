# After rediscovery, a publisher's older message replaced its last

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A latched false and then true ended as false after an address change. A limit and a park were
undone likewise.

**Cause.** The publisher had a new handle, so its older messages were news, and its last was dropped as a repeat.

**Fix.** Publishers are named by GUID, and a reader that starts again is not believed until it has caught up with
that publisher's last message.

**Test.** `RulesTest.AReplayedHistoryEndsInItsLastWordAndLiftsNothingOnTheWay`,
`RandomHistories.OnlyAFreshOrderLiftsALimit`.

**Cost.** None.
