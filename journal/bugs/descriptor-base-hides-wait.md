# A command's wait in a descriptor's queue was not counted

Area: bases. Status: fixed on a keeper, and an assumption for a base that reads no time.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** The reader of a pipe was paused for 12 ms in a stop, and then got two whole steps 9 ms apart.

**Cause.** `descriptor_base` saw when the queue emptied, but told the loop when it had written.

**Fix.** It counts what a wait exceeds the second longest of the last 32 by. Counting all of it came first, and a
reviewing model showed that a controller which polls at 60 Hz then crawled, 0.2 m in 12 s: no ramp has the slack for
that. So such a controller still gets its steps as unevenly as it polls.

**Test.** `Descriptor.ACommandHasLeftOnlyWhenItsWaitInTheQueueEnds`, `AWaitThatIsUsualIsTheControllersOwn`.

**Cost.** A reader's unusual delay now counts as a stall does.

With no fault at all, such a controller got a step 3.3 ms too soon in 10 of 10 stops.

**Ended by [the keeper](../keeper.md).** For a base that reads no time, what is left is an assumption of the promises.
See `test_a_controller_that_polls_crowds_no_step`.
