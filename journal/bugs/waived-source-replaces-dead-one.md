# A stop source that came back took a dead one's place

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing ROS stops. It was never released.

**How it showed.** A bumper and a scanner shared a topic. The bumper was paused, and waived or stood in for. Then the
scanner died. When the bumper went on, the robot drove 3.7 m with no scanner.

**Cause.** A source that came back started afresh, so it passed for a successor of any that was lost.

**Fix.** It does so only on a topic that has never had two side by side. Elsewhere it counts as having run all along,
also from before a restart.

**Test.** `StopTopicTest.ASourceThatComesBackTakesNoOthersPlace`,
`StopTopicTest.ATopicsOnlySourceTakesItsPlaceBackFromAStandIn`.

**Cost.** On a topic with several sources, a stand-in that has gone needs `without` once the first is back.
