# Robots whose limits the model exceeds cost a small pool a tenth of its metres

Area: pacing. Status: open.

**Found by** the search, in `late-robots` with seed 15.

**How it showed.** Eleven such robots left the others 85% of their metres, where 95% are asked. The trial had passed by the luck of its first run. Over twelve seeds the share was 89% before the change that showed it, and 88% after.

**Cause.** Not traced.

**Fix.** None yet. Radio fleet 53 began to miss its bound with the same change, and had missed it on other seeds before. That is not traced either.

**Test.** `late-robots-15` and `radios-and-places-53` in `tests/known-bugs/relay/fleets`.
