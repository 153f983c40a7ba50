# A task that was queued after an old park ended a later one

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** A dispatcher's park, and a task after it, came late or again. The robot left a person's later park:
3.6 m.

**Cause.** A task that names the last is not dated. But a park is obeyed however old it is, and so became the last.

**Fix.** Parks are dated and remembered as other tasks are. One that may be old is obeyed, and leaves no last task to
name.

**Test.** `DispatchBridgeTest.NoTaskFollowsAParkThatMayBeOlderThanAPersons`.

**Cost.** None.
