# A server that resumes from a pause serves frames that are long dead

**Found by** a model checking a fleet's record against the promises. It began 11 calls on frames up to 1.2 s old, each
of which held a slot as it returned. No robot drove on them. **This is still open.**

**Cause.** A request's budget counts from when it is read.

**Fix.** None. Each request was given a deadline on the server's clock, counted from its last offer, and the server
refused late ones. That ended the dead calls. But after a slow network had passed, `fresh_share` was 0.77 against 0.80,
in the mean of eight seeds, which failed `Pacing.ASlowNetworkIsNotHeldAgainstServersOnceItHasPassed`. Refusing only what
was wholly past its deadline did the same. Why is not known, so it was undone. Left to try: answer such a request as
cancelled.

**Test.** None.

**Cost.** None.
