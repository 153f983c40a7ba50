# A model pin that was too long was refused only after it had been taken

Area: orders. Status: fixed.

**Found by** models testing the ROS bridge and the robot library.

**How it showed.** `set_model` with a name of 129 bytes returned, and the old version drove on. On ROS the long pin was saved in
place of the last, so after a restart any model drove.

**Cause.** The length was checked later, on the control thread.

**Fix.** It is checked in the call, which throws, and before the bridge saves anything. An instruction that is too long likewise
counts as the park that it causes.

**Test.** `TaskTest.BadOrdersAreNamedAndChangeNothingElse`, `DispatchBridgeTest.APinThatIsTooLongIsNotSavedInPlaceOfTheLast`.
