# A policy that gave `done` only at its goal failed the proof of batches

Area: batches. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** `--check` said that a row got another `done` than before.

**Cause.** In a batch, `leash.serve` gives the other rows a `done` of `False`. The proof took that
to differ from none.

**Fix.** The proof reads an absent `done` as 0.

**Test.** `test_rows_that_have_arrived_share_a_batch_with_others`.
