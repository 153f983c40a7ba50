# A rate limit took the server out of the pool, and its retries kept it out

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. Behind a limit of six requests a second, the fleet drove 0.2 m
in 25 s.

**Cause.** Status 429 on `/ready` counted as a lost model, and each retry's probe took the turn of its warm-up.

**Fix.** Status 429 never means that. A warm-up that finds the model busy is retried with no probe, ever more rarely.
Status 503 on `/ready` still means that the model is gone, since that is how servers say so.

**Test.** `Triton.ARateLimitIsNoLostModel`.

**Cost.** Such a warm-up may wait 2 s.
