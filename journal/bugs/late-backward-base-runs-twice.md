# A late base ran twice before its fault latched, or for ever if it was over 3 s late

Area: bases. Status: fixed, but for a delay that matches the retries.

**Found by** a model testing motor bases.

**Showed.** A base that ran backward and 0.6 s late backed 0.2 m twice. One that was over 3 s late looked pushed at each run.

**Cause.** The 16 cm that a bounce may go were counted only above the noise, so 20 cm passed. And the rule for a robot that was blocked at two places held only for 3 s.

**Fix.** The whole run counts. That rule holds until the base follows a command, unless the robot is parked or stopped.

**Left.** If the delay is a multiple of the time between retries, each run falls within a later retry. Commands and readings are then those of a sound robot that gets a little further each time.
Most such bases drift out of step, and latch within 11 runs. Of the delays from 3 to 20 s, only 7.46 to 7.58 s at 0.3 m/s never did: `suites/base-late-by-two-retries`.

**Test.** `FollowingCheck.ARunOfOver16CmIsNoBounce` and `ABaseThatActsAfterTheHaltHasEndedIsBlamedToo`.
