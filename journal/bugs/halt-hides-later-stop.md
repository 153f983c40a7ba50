# One reason to stand hid the others

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** A press of the local stop was not logged while a fault of the base stood, nor a hold while the camera
was silent. A robot that started under a limit of zero kept no clip of a later press.

**Cause.** The log and the clips saw only the first reason. Clips ignored every halt until the robot had once been free.

**Fix.** The base reports the set of stops, faults and holds that stand. Each change of the set is logged, with the
first reason in the old field and the rest in `others`. Each new halt starts a clip. Until the robot has once been free,
only a new local stop or fault of the base does: a start's waits for stop nodes and odometry show one after another, and
would spend the clips' budget.

**Test.** `test_a_press_is_logged_and_filmed_under_a_fault_from_before_the_start`,
`PilotTest.AHoldAndItsEndAreLoggedWhileTheCameraIsSilent`.
