# After a stall, the next step of a ramp came too soon

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** By 2.2 ms after a pause of 2 ms, and by 8.4 ms after one of 8.

**Cause.** The loop passed on at most 1.5 ms of lateness in a ramp, and called the rest a stall, for which the audits
had an excuse.

**Fix.** `Beat` passes on all of it but P4's tolerance, and the next schedule's slack wins it back.

**Test.** `BeatTest.AfterALateCommandTheRestOfARampRunsAsLateUntilAShorterStepWinsThatBack`, `EveryTickTest.*`. The rig now judges every pair of
commands, stalled or not.

**Cost.** A ramp that runs late has less room for the next stall, so stalls in one ramp count together against the 12
ms. A [shorter step](../short-steps.md) of the brake now avoids that.
