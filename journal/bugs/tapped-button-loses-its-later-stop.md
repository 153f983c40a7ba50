# After one short tap, a stop button no longer held the robot

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A button that speaks only at changes was tapped for 0.35 s, and later pressed. The scanner's node restarted, and the robot drove 2.2 m.

**Cause.** Any two words that were 0.2 to 0.6 s apart made a stop node for good, and a newer node overruled it.

**Fix.** Only the same word again is a repeat. A node that turns to true while it is not watched is a hand again.

**Test.** `StopTopicTest.ATapMakesNoNodeOfAButton` and `ATrueAfterASilenceIsAStopByHandWhichNoNewNodeOverrules`.
