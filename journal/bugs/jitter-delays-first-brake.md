# Jitter can put a brake's first command past the expiry

**Found by** a model checking the tests that the new ticks changed.

**Showed.** With 2 ms of jitter on a lease's last tick, the brake's first command comes 0.8 ms after the expiry. A base
that obeys deadlines has begun to brake by itself.

**Cause.** That step now waits until it is allowed, and a lease may end with nothing to spare.

**Fix.** None yet. To try: end every lease with time to spare, as eased ones do.

**Test.** `tests/known-bugs/suites/jitter-delays-first-brake.py`, which is expected to fail.
