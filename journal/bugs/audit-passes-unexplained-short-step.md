# The audit passed short steps in an eased robot's stops, and after a freeze

Area: lab. Status: fixed.

**Found by** a model testing the latest fixes, with doctored logs.

**How it showed.** A local stop that went from 1.00 to 0.94 m/s in a whole tick passed, if `stop_within_m` was set. So
did any step of a brake that resumed after a missed tick.

**Cause.** The audit took every stop of such a robot for an ease, and gave up on a stop's rate at a gap.

**Fix.** From a logged `Brake` until the next plan, every step is held to the full rate.

**Test.** `Stops.NoStepPassesForAnEaseOnceTheLogSaysThatTheFullBrakeBegan`,
`ABrakeThatResumesAfterAFreezeIsHeldToTheFullRate`.

**Cost.** None.
