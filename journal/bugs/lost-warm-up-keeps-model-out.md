# One lost warm-up kept a mended model out of the pool

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model lost all calls for 12 s. Its robot still stood 30 s after the mend.

**Cause.** Each new connection waited `warm_up_timeout_s` for its warm-up, and nothing else asked
the model.

**Fix.** Once a slot has had an answer, a silent warm-up is joined by a new one after each `timeout_s`. An answer to that shows
the first to be lost. The first waits on meanwhile, since the model may be starting anew, and may drop the work of a closed connection.

Doubling one warm-up's patience was tried first. Robots then stood on for about as long as the model had lost calls.

**Test.** `Adapter.AWarmUpThatIsNeverAnsweredKeepsNoMendedModelOut`.

**Cost.** A model that restarts slowly gets one more call for each `timeout_s`.
