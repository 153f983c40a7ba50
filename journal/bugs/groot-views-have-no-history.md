# `--check` named no mend for a GR00T policy that needs past frames

Area: models. Status: fixed.

**Found by** a model testing Leash against its neighbours' specifications.

**How it showed.** A policy with two cameras and a past frame failed its check with only its own
error.

**Cause.** The check read the names of GR00T's inputs, but not their `delta_indices`.

**Fix.** The check names each input that has the wrong number of moments, and its mend.

**Test.** `test_check_names_each_input_that_lacks_the_models_past_moments`, on a stand-in for GR00T.

**What remains.** Only the main camera has a history.
