# With `batch = true`, a `batched` policy got two dimensions for the rows

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** Its state had the shape (1, 1, 5), and `--check` passed. With `echo.name = ""`, a
whole batch passed for one row.

**Cause.** `leash.serve` guessed from the ids whether a request had rows.

**Fix.** `leash.serve` asks in its metadata to be told, and each request then says which inputs have
that dimension. Other models get no new input. A copy of `serving.py` must be renewed to have this.

**Test.** `test_a_policy_gets_at_most_one_dimension_for_the_rows`.
