# Robots whose limits the model exceeds cost a small pool a tenth of its metres

Area: pacing. Status: open.

**Found by** the search, in `late-robots` with seed 15.

**How it showed.** Eleven such robots left the others 85% of their metres, where 95% are asked. The trial had passed by the luck of its first run. Over twelve seeds the share was 89% before the change that showed it, and 88% after.

**Cause.** Those robots' trials cost a third of it, and the rest is not traced. These are shares over 16 seeds.

| trials of such a robot | share of the metres |
| --- | --- |
| as they are | 88% |
| as seldom with a spare slot as without | 88% |
| every 10 s from the first failure | 88% |
| every 1,000 s | 92% |

The change that showed it leaves overtaken late calls out of a server's pace. Without that rule seed 15 passes, but
[slow robots strand the others](slow-robots-strand-the-others.md) again, which is worse.

**Fix.** None yet. Radio fleet 53 began to miss its bound at the same time, and had missed it on other seeds before. That is not traced either.

**Test.** `late-robots-15` and `radios-and-places-53` in `tests/known-bugs/relay/fleets`.
