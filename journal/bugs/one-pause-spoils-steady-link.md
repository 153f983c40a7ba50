# One pause made a robot on a steady link lose ticks long afterwards

Area: bases. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** On a link of 4 ms, a pause of 19 ms was followed by lost ticks in 5 of 6 full stops.

**Cause.** A command that was sent late in its tick had not left when the next began. The base gave a time just past its
deadline, and the loop took that for a link of 1 ms for the next minute.

**Fix.** A time that says only that a command is late is no measure of the link.

**Test.** `MotorLoopTest.ACommandThatIsStillOnItsWayIsNotTakenForAQuickLink`.

**Cost.** None.
