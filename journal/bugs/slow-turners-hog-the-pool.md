# Robots that only turn, and slowly, keep a short pool from the others

Area: pacing. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** Beside two robots with `max_turn_rate = 0.4` whose plans only turned, others stood for 65 s, where `max_wait_s` was 15.

**Cause.** A robot counts as dawdling only after a whole circle's time within one turn. A slow robot's turn is cut short sooner, and it keeps its place.

**Fix.** None yet.

**Test.** `tests/known-bugs/relay/slow-turners-hog-the-pool.py`, which is expected to fail.
