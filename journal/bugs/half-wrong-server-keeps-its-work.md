# A quick server that failed half of its calls kept most of the work

Area: blame. Status: fixed.

**Found by** a model testing the new rules of blame.

**Showed.** Beside three good servers that were ample, the fleet made 0.85 m/s of 1.00, and status said WELL.

**Cause.** With a tier to itself, its own failures set what was usual for it. One good answer also ended any verdict.

**Fix.** A server is [used last](slow-spare-benches-the-only-useful-server.md) while its last sixteen or so calls failed a
fifth more often than those of the rest.

**Test.** `Blame.AQuickServerThatFailsHalfOfItsCallsIsLeftUntilItIsMended`.

**Cost.** Once mended, it takes about ten good probes to return.
