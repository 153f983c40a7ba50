# One lost warm-up kept a mended model out of the pool

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model lost all calls for 12 s. Its robot still stood 30 s after the mend.

**Cause.** Each new connection waited `warm_up_timeout_s` for its warm-up, and nothing else asked
the model.

**Fix.** Once a slot has had an answer, its next warm-up waits only `timeout_s`. Each silent try
doubles that, since the model may be starting anew, and works on at calls that were given up.

**Test.** `Adapter.AWarmUpThatIsNeverAnsweredKeepsNoMendedModelOut`.

**What remains.** After a long spell of lost calls, the wait can be about as long as the spell, up
to `warm_up_timeout_s`.
