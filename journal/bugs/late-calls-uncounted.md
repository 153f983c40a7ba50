# Status missed 97% of a model's late calls

Area: status. Status: fixed.

**Found by:** a model working a shift as a new user.

**How it showed:** Of 324 calls that took 900 ms, nine were counted late, so a bad canary looked like the old
model.

**Cause:** A later frame's plan recalls a slow call, and recalled calls were not counted. Nor were answers for
a robot that had left.

**Fix:** Every answer is counted once. A recalled call that ends past its budget is `late`, and its time is in
the histogram. One that ends sooner has the new outcome `recalled`. Calls that a dead server never answers are
`unanswered`. For a while they counted as `failed`, which blamed the model (`Cluster.ADeadServersCallsAreUnanswered`).

**Test:** `Cluster.SlowCallsThatAreOvertakenAreCountedOnce`.

**Cost:** None.
