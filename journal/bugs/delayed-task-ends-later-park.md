# A task that the radio delayed ended a later park

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** The task was sent 2 s before a person parked the robot, which then drove 3 m on it.

**Cause.** Tasks were not dated at all.

**Fix.** A task is dated as an instruction is, and refused if another publisher's order may be later. Its id stays
refused, since dispatchers send again. One that names the last task in `after` needs no date.

**Test.** `DispatchBridgeTest.ATaskThatWasDelayedEndsNoLaterPark`,
`RulesTest.ATaskReplacesNothingThatCameAfterItWasSent`.

**Cost.** A dispatcher may get a refusal, and must then give the task a new id.
