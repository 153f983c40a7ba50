# A model with no echo and two versions behind a balancer never served

Area: models. Status: fixed.

**Found by** a model attacking the fix of stray messages. The robots drove 0 m, where 0.3.0 drove 5. It was never
released.

**Cause.** Each call now had a new connection, and another version in its metadata was an error.

**Fix.** Each answer has the version of the connection that gave it.

**Test.** `Openpi.EachAnswerHasItsConnectionsVersionBehindABalancer`.

**Cost.** Versions that strictly alternate get no batches.
