# Plans of two lengths failed their whole batch

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** `--check` blamed a sound policy that gave no steps where the robot had arrived.

**Cause.** A batch's output had to be one tensor.

**Fix.** [Each row is read alone](served-batch-loses-done.md).

**Test.** `test_rows_that_have_arrived_share_a_batch_with_others`.
