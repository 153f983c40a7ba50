# A `send()` that always took 25 ms never halted the robot

Area: bases. Status: fixed.

**Found by** a model reading the code.

**How it showed.** The robot twitched, stopped and drew servers for ever.

**Cause.** A command for a base at rest had 40 ms, so each zero was in time, and reset the count of late ones.

**Fix.** Every command is void at its tick's end.

**Test.** `MotorLoopTest.ASendThatAlwaysTakes25MsHaltsTheRobot`.

**Cost.** None.
