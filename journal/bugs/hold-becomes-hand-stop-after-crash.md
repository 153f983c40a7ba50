# After a crash, a repeated hold could become a stop by hand

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** The robot stood until a release, though nobody had stopped it.

**Cause.** The node still sent to the dead bridge's port, and its true counted as a stranger's.

**Fix.** A publisher that is saved as one of holds, or as a source of stops, is no stranger.

**Test.** `RulesTest.APublisherThatWasHeardIsNoStrangerAfterARestart`.

**Cost.** None.
