# Tasks that a model ended at their first frame were missing from status

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model said `done` to 12 tasks at once, and status counted none.

**Cause.** A task counted only once one of its plans had started, and a plan that parks the robot
never starts.

**Fix.** A model's `done` counts for the version that said it.

**Test.** `test_tasks_that_a_model_ends_at_their_first_frame_are_counted`.
