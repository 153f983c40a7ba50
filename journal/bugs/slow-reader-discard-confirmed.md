# Commands that left the queue after `accept_by` were confirmed

Area: bases. Status: fixed.

**Found by** a model testing the C++ and Python library.

**Showed.** A controller took each command 16 ms after its write. About 75 of 1,490 came too late and were discarded,
yet the robot drove on and the log confirmed them.

**Cause.** A queue that was empty at the next tick passed for delivery at the time of the write. That tick can run after
`accept_by`.

**Fix.** A command has left only if its queue is seen empty by `accept_by`. A second thread looks every 0.5 ms until
then, so that a late tick does not make a timely command look late.

**Test.** `Descriptor.ACommandThatLeavesAfterItsDeadlineIsLateThoughItHasGoneByTheNextTick`.

**Cost.** One more thread, which wakes only while a command is queued. A controller that slow now costs the stops that
were hidden.
