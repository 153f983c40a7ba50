# Without real-time priority, a busy host misses ticks (open)

**Found by** a model checking a fleet's record against the promises. It was known.

**Cause.** An ordinary thread waits its turn. The robot warns at its start, logs each miss and stops safely.

**Fix.** None yet. It should refuse to start unless its config allows that. This would stop every config of 0.3.0 that
lacks the privilege, so it must first be shown that the examples, the tests and the deploy guide work without it. That
has not been done.

**Test.** `tests/known-bugs/record/known-9-no-priority.py`, which is expected to fail.
