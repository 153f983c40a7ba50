# A send() that called the robot lost the whole brake at close()

Area: bases. Status: replaced by [keeper.md](../keeper.md).

**Found by** a model testing the clients and connectors.

**How it showed.** A `deadline_base` asked for `robot.state()` before each write. Once `close()` had begun that raised
an error, so no brake was sent.

**Cause.** Only listeners could call a robot that was closing.

**Fix.** Every callback can, until the robot has stopped, its listeners have heard all, and its last command has been
sent.

**Test.** `Python.ASendMayCallTheRobotWhileItBrakesToClose`.

**Cost.** None.
