# Long-lived nodes' repeated orders were ignored

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A node gave its instruction again after a task, said false again after another's hold, or pressed
its release button twice. 0.3.0 obeyed all three. The first left the robot on the old task with no warning.

**Cause.** Only a publisher's changed word was an order.

**Fix.** An instruction or a pin may be given anew by a publisher that has never repeated itself needlessly, unless
the robot is parked. Otherwise the bridge warns. Holds and releases stay as they are, with an upgrade step: a slow
repeater looks the same, and must lift nothing.

**Test.** `RulesTest.ANodeThatNeverRepeatsMayGiveItsInstructionAnewButEndsNoParkSo`.

**Cost.** A node that repeats an instruction less than once in 3 s replaces a task that comes between its first two
messages.
