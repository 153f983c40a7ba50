# A second close() returned while the robot still drove

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** One thread called `close()`, and another's `with` ended at once, at 0.8 m/s. Also, 4 of 20 exits
aborted while a daemon thread was making a Robot.

**Cause.** Only the first closer waited, and the exit waited for no constructor. The ending interpreter killed such a
thread inside a C++ destructor.

**Fix.** Every closer waits for the end. The exit waits for each thread that has let go of the interpreter's lock
inside the module, and no robot starts after it.

**Test.** `Python.EveryCloserWaitsForTheRobotToEnd`, `Python.TheExitSurvivesAThreadThatIsStartingARobot`.

**Cost.** None.
