# `done` beside a plan of no steps never ended the task

Area: models. Status: fixed.

**Found by** a model testing servers and models. The task stayed current, and status called the plans malformed.

**Cause.** An empty plan was taken for a model that gave up, before `done` was read.

**Fix.** With `done` of 0.5 or more, it becomes a plan that stands still. `done` beside a plan that is over the limits
is still refused.

**Test.** `Adapter.DoneNeedsNoSteps`.

**Cost.** None.
