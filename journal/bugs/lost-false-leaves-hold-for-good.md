# A hold that was lifted during a pause stood for good

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** The best-effort reader got the true late, and lost the false.

**Cause.** A stray stood until its own reader went past it.

**Fix.** A best-effort stray is forgotten after 5 s if a reliable reader is in step, since that one would have
brought it.

**Test.** `RulesTest.ALateTrueWhoseFalseWasLostOnTheSameWayDoesNotHoldForGood`.

**Cost.** None.
