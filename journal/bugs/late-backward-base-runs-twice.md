# A late base ran twice before its fault latched, or for ever if it was over 3 s late

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** A base that ran backward and 0.6 s late backed 0.2 m twice. One that was over 3 s late looked pushed at each run.

**Cause.** The 16 cm that a bounce may go were counted only above the noise, so 20 cm passed. And the rule for a robot that was blocked at two places held only for 3 s.

**Fix.** The whole run counts. That rule holds until the base follows a command, unless the robot is parked or stopped.

That alone missed delays of 3.5 to 4 s, and some near 7: each run fell within a later retry, and looked sound. So retries now come unevenly, after 3 to 4 s. Every delay up to 20 s then latches
within two minutes.

**Cost.** A robot that is blocked more than once waits 0.5 s longer, on average.

**Test.** `FollowingCheck.ARunOfOver16CmIsNoBounce` and `ABaseThatActsAfterTheHaltHasEndedIsBlamedToo`.
