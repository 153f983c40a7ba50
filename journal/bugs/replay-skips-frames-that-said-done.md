# A replay left out the frames that ended tasks

Area: logs. Status: fixed.

**Found by** a model testing the logs. A model that never says `done` did not differ from one that had ended three tasks.

**Cause.** A plan that ends the last task gets no schedule, and readers looked only for schedules.

**Fix.** A `Done` record also gives its frame a plan, with no steps.

**Test.** `test_a_model_that_never_says_done_stands_out`.
