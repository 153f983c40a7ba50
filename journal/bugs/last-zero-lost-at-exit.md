# A clean exit did not repeat a last zero that was lost

Area: library. Status: fixed.

**Found by** a model reading the motor loop, and by the day's test on a machine that stalled.

**How it showed.** The log confirmed a last zero that may never have left, so a timeout base kept the command before it.
After a missed tick in its last stop, a robot left at once and did not sign off. The day's test had been changed to
accept that.

**Cause.** The guard ended on the tick that gave the zero, or as soon as it was silent. Only the next tick asks the base
whether a command left.

**Fix.** The last tick commands nothing. It comes once a zero has left in time, or else after five tries, or 0.6 s
after a silent base should have stopped. Python takes odometry while it closes, and the day's robots give it. The day's
test demands the sign-off again.

A first version gave up 0.6 s after the shutdown began. A reviewing model showed that a pause in the brake used that up, so that no zero
followed a stale write. `ShuttingDownEndsOnAZeroHoweverLongItWasFrozenInItsBrake` shows that.

**Test.** `TimeoutBaseTest.ShuttingDownRepeatsALastZeroThatWasLost`,
`GuardTest.ShuttingDownWaitsForABaseThatBrakesByItselfAndEndsOnAZero`, which replaces a test of the old rule, and
`Python.ARobotThatLosesACommandWhileItClosesStillEndsOnAZero`.

**Cost.** An exit takes a tick longer, and a second or so longer if the base takes no command or reports no rest.
