# A limit or hold was lost just as its publisher was found, or left

Area: orders. Status: fixed.

**Found by** a model testing ROS commands that exit at once. The second half was found while reading for the first.

**How it showed.** About one in 200 limits from a Fast DDS command was lost, with no halt. And if the bridge stalled for
50 ms or more while a running node gave a last limit and exited, 12 of 68 were lost.

**Cause.** A capture shows that the message does reach the bridge. Cyclone lists a publisher before it matches it with
the readers, and drops what comes between. It also reads a publisher's farewell from another socket than its messages,
so the farewell can overtake them. The bridge [watched packets](stop-once-can-be-lost.md) only from publishers that
were neither listed nor heard before.

**Fix.** Each packet that may restrain the robot is noted by its number. Unless DDS hands over that message, or a later
one, within half a second, it is a stop by hand until it does. One from an unlisted publisher still is at once.
Since then none of 2,291 quick commands was lost, nor any of 177 last limits with stalls of up to 0.3 s.
A reviewer then lost 5 of 12 holds from publishers that were known only from before a restart, which were exempt. Those
now have only the 5 s in which nodes are found. And a restart gave such a stop to any button that was pressed, whose
false then lifted it, so it is now saved apart.

**Later.** A message whose every packet is lost, and whose publisher then exits, seemed to leave no trace. What arrives is
just what a node sends that exits with no last word, and stopping for those would stop robots in plain use.
In pauses of 2 s, images filled the best-effort socket, and the kernel dropped 6 of 44 last limits, from nodes so new
that they had found no other reader. The kernel counts those drops, and they now [stop the robot](../ros-orders-by-name.md#orders-that-may-have-been-lost).
The stop was also kept as the first stop topic's, so with `stop_topics = []` there was none. It is now a restraint of its own.
`tests/real/ros/test_lost_orders.py` has both.

**Test.** `BridgeTest.AHoldThatDdsDropsStopsTheRobotThoughItsPublisherIsKnown`,
`RulesTest.ARestraintThatDdsDropsIsAStopByHandThoughItsPublisherIsKnown`,
`RulesTest.RestraintsThatAreHeardALittleLateStopNothingAndRefuseNoRelease`,
`RulesTest.ANewRestraintOfAPublisherFromBeforeARestartMustBeHeardOnceNodesAreFound`,
`RulesTest.NoButtonLiftsADroppedRestraintAfterARestart`.

The fix made a race in `RemoteBridgeTest.ANodeThatWasGivenUpForLostIsHeardAgain` show: it took any stop by hand for its
node's loss, and mended the link too soon. It now cuts the link only once that node's true has been heard.

**Cost.** Such an order needs a release, even if it only repeated the last.

**Later still.** That test then lost one limit, from a node that had started with the bridge. A publisher that DDS listed before the readers
were open passed for one of another topic, and its packets were never watched again. With the start slowed by 0.5 s, 10 of 28 last
limits were lost, and none after the fix. The topics are now known from the start
(`BridgeTest.APublisherOfAnOrderStaysAStrangerUntilItIsHeard`).
