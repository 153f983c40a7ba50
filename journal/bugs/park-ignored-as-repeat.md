# A park was taken for a repeat, and a repeat for news

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A second `ros2 topic pub` of an empty instruction did not park a robot on a `first` task. A
node's 1 Hz repeat dropped the tasks that were queued after its instruction.

**Cause.** A repeat was judged by the robot's last text, whoever had sent it, and some tasks cleared that text.

**Fix.** A repeat is a publisher's own last word. A park that comes after 3 s of its publisher's silence parks
again, since that errs toward rest.

**Test.** `RulesTest.AnInstructionIsARepeatOnlyOfItsOwnPublishersLast`.

**Cost.** A node that has repeated its instruction, and wants it again after a task, sends an empty one first.
