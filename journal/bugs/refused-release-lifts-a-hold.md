# A release that lifted a hold was reported only as refused

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** `lift` had two ids, of which one was old. The robot set off, and the console told only of the refusal.

**Cause.** One wrong id made a failure of the whole message.

**Fix.** The refusal names the ids that were lifted.

**Test.** `GiversTest.AReleaseWithOneWrongIdSaysWhatItHasLifted`.

**Cost.** None.
