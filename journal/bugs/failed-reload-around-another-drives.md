# A failed reload's weights answered under another's name

Area: models. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** A second signal reloaded the model inside the first reload, which then raised. Mixed weights drove a pinned
robot 4 m.

**Cause.** Calls were allowed for the last block that had ended, and the inner block had.

**Fix.** Calls are allowed only for the last block that ended with no other inside it. The second record is gone.

**Test.** `test_a_load_that_fails_around_another_answers_nothing`.
