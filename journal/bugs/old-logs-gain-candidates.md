# Logs of 0.3.0 gained candidates that it could never have sent

Area: logs. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A killed robot of 0.3.0 with a timeout of 200 ms had 718 candidates, and 208 by its own reader.

**Cause.** The reader listed brakes that a freeze had delayed for every base with a timeout.

**Fix.** It does so only if the `Boot` has `resumes_brakes`.

**Test.** `TimeoutBeatTest.OnlyABootThatResumesBrakesHasDelayedOnesAsCandidates`.

**Cost.** None.
