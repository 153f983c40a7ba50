# A server with no `[model.goal]` threw a task's goal away

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. In a mixed pool, 80 of 132 plans were made without the goal,
and drove.

**Cause.** An input with no name was left out, whatever the frame held.

**Fix.** Such a frame is rejected with the mend, unless `goal.ignore` is set.

**Test.** `Inputs.AGoalImageIsNotThrownAwayUnlessTheConfigSaysSo`.

**Cost.** A site that sends goals to a model that takes none must set that key.
