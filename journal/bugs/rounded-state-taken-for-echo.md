# A rounded state passed for an echo, and then failed every call

Area: batches. Status: fixed.

**Found by** a model testing servers and models. A model returned the state in half precision. `--check` passed, and the
robot never drove.

**Cause.** The warm-up's state was all zeros, which survive any rounding.

**Fix.** The state counts as an echo only if a second call, with large and uneven values, also gets it back.

**Test.** `Openpi.ARoundedStateIsNotTakenForAnEcho`.

**Cost.** One more warm-up call for a model that returns its state.
