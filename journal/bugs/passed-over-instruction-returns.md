# An instruction that was passed over came back, and replaced two later ones

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** Its node's clock was 60 s ahead. Its history came again after a second outage, and the robot drove on
it.

**Cause.** It still waited for a better date, and was compared by stamps with an order that came after it.

**Fix.** Each order that is obeyed ends all such waits.

**Test.** `RulesTest.AnInstructionThatWasPassedOverReplacesNoneThatFollowsIt`.

**Cost.** None.
