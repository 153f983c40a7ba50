# A hold that was lifted during a pause stood for good

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** The best-effort reader got the true late, and lost the false.

**Cause.** A message that might have been the newest stood until its own reader went past it.

**Fix.** DDS's message numbers show that it is older, and it is dropped.

**Test.** `RulesTest.ALateTrueWhoseFalseWasLostOnTheSameWayDoesNotHoldForGood`.

**Cost.** None.
