# A link that is quicker than in the last minute crowds a pair (minor)

**Found by** a model testing the motor loop's fixes.

**Showed.** A base with left_at(), whose link takes 2.7 ms, takes 0.1 ms for one command of a rise.

**Cause.** Beat::note assumes that the next command is on its way at least as long as the quickest of the last 30-60 s.
Leash cannot know better, so this may be one for the words: promises.md does not list that assumption.

**Fix.** None yet.

**Test.** `tests/known-bugs/ticks/quicker-link-crowds-pair.py`, which is expected to fail.
