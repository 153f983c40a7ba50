# The brake came too soon after a lease's late last command

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** After a pause of 2 ms before a lease's last write, a whole step of the brake followed 18.1 ms
later.

**Cause.** Lateness was made up for only until the lease's expiry.

**Fix.** It always is. The base brakes by itself from the expiry, and the full brake that then comes is never faster
than its wheels. Later, a [shorter step](../short-steps.md) let the brake begin by the expiry again.

**Test.** `BeatTest.AfterALateCommandTheRestOfARampRunsAsLateUntilAShorterStepWinsThatBack`, `EveryTickTest.*`.

**Cost.** None.
