# A release that was left running lifted a stop after DDS restarted

Area: orders. Status: fixed.

**Found by** the random histories, seeds 20201 and 39488.

**How it showed.** In 2 of 40,000, a release that had begun before a stop's command exited lifted that stop.

**Cause.** In one, the readers were replaced just as the command exited, so that time was never noted. In the other, the
clock had stepped back, so the release's publisher seemed to be born after it was first heard.

**Fix.** Forgetting a publisher counts as its exit, and such a birth is not believed.

**Test.** `RulesTest.AReleaseFromBeforeNewReadersLiftsNoStopWhoseCommandStillRan`,
`RulesTest.NoStepBackMakesAReleaseThatRepeatsYounger`.

**Cost.** None.
