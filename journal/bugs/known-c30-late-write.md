# A base that only knows a timeout applies a stale command

Area: bases. Status: fixed on a keeper, and an assumption for a base that reads no time.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** After a pause of 700 ms between the decision and the write, wheels at rest were told 1 m/s, for a
whole timeout.

**Cause.** Nothing looked at the clock after the decision, and nothing followed the late command.

**Fix.** The loop looks at the clock just before `send`, and drops a void command. If a write ends late and the wheels
should have stopped, zero follows at once, so the stale command stands for microseconds. If it ends late but within
the timeout, the full brake follows.

The rest is impossible in software. A look at the clock and a write are two steps, and a freeze can fall between them,
in the program, the kernel or the driver. No system call writes only if a time has not passed. The base cannot tell
such a command from a fresh one, since it reads no time in it. While the base may be in the middle of its own brake,
Leash does not know its speed or whether the write came before the freeze, so any command could be a jump. It stays
silent then, and a stale command can stand for one timeout. Only a base that obeys `accept_by` ends this.

**Test.** `TimeoutBeatTest.ACommandThatIsVoidByTheTimeOfItsWriteIsNotSent`,
`MotorLoopTest.ZeroFollowsAtOnceIfALateWriteSetsOffABaseThatHadStopped`.

**Cost.** One more reading of the clock in each tick.

**Ended by [the keeper](../keeper.md).** For a base that reads no time, what is left is an assumption of the promises.
See `test_a_command_that_is_written_after_a_freeze_moves_nothing`.
