# A model that failed every call, or hung while idle, counted as well

Area: status. Status: fixed.

**Found by** a model testing status and alerts. `/readyz` gave 200 after 80 errors in a row. Three idle servers with
hung models stayed `well` for over a minute.

**Cause.** A server called its model unasked only to warm a connection.

**Fix.** A model that has answered nothing for 1 s after a failed call, or for 10 s at all, gets the warm-up's frame. If
that fails, it leaves the pool until it answers.

**Test.** `Adapter.AModelThatFailsEvenTheWarmUpsFrameLeavesUntilItAnswers`.

**Cost.** One call in 10 s on an idle server, and one a second on a server that gets only bad frames.
