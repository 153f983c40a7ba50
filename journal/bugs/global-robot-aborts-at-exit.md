# A Robot in a global crashed in mid-brake at exit

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** With one relay down, half of 24 robots aborted in their destructor, at up to 0.72 m/s, with no
clean end in the log.

**Cause.** Exit handlers that were registered later ran first: OpenSSL's clean-up, and the destructors of the logger,
the clock and the archive's TLS context. The robot's threads still used all four.

**Fix.** Those are never destroyed. And each Robot registers an exit handler that brakes it and ends its log, so
`exit()` does so for a robot on the stack too, before its base can be destroyed.

**Test.** `ShutdownDeathTest.AnExitBrakesTheRobotBeforeAnyStaticIsGone`.

**Cost.** `exit()` waits for the brake and the sign-off, and 10 s at most. A process that loads the library never runs
OpenSSL's clean-up.
