# A command that a timeout base never got could lead to a jerk

Area: bases. Status: fixed.

**Found by** the property test, once it had a base that rises as fast as it brakes.

**How it showed.** Twice, each after two freezes. A zero reached wheels that still turned at 0.097 m/s. And a step of
the brake reached a base that had lapsed, and was faster than its wheels.

**Cause.** The zero that follows a stale write also followed a command that was never written. And the brake may come up
to a tick after the base lapses, since it is a step slower than what that holds. After a rise that the base never got,
it is not.

**Fix.** Only a command that was sent is followed by zero. After a late or void command, the next must come before the
base lapses.

**Test.** `TimeoutBaseTest.NoZeroFollowsACommandThatWasNeverSent`,
`TheBrakeAfterACommandThatItMayLackMustComeBeforeItLapses`.

**Cost.** None without a late command.
