# A server that resumes from a pause serves frames that are long dead

Area: models. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It began 11 calls on frames up to 1.2 s old, each
of which held a slot as it returned. No robot drove on them.

**Cause.** A request's budget counts from when it is read.

**Fix.** Each request also gives the end of its budget on the server's clock, by the quickest of its recent offers. One
that is read after that is answered as cancelled, and starts no call. Answering it as refused was tried first. After a
slow network had passed, `fresh_share` was then 0.77 against 0.80, which failed a pacing test.

**Test.** `Paths.RequestsThatWereHeldPastTheirUseStartNoCall`.

**Cost.** Eleven bytes a request. A request that is only nearly dead still gets its whole budget.
