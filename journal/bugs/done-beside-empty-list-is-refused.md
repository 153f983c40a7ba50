# `done` beside an empty list of steps ended no task

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** Each reply of `{"actions": [], "done": True}` failed, and the task stayed open.

**Cause.** An empty list has no type and no columns, so it was taken for unreadable.

**Fix.** An empty list, or an array of shape [0], is a plan of no steps.

**Test.** `test_rows_that_have_arrived_share_a_batch_with_others`.
