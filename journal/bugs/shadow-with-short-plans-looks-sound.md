# A shadow whose plans were too short to drive looked flawless

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A shadow took 150 ms, and its plans lasted 100 ms. Status called none unusable.

**Cause.** Only live answers were tested for steps that end before the plan could start.

**Fix.** Both kinds share that test, `is_spent`.

**Test.** `Counted.AShadowsPlansThatEndBeforeTheyArriveAreUnusable`.
