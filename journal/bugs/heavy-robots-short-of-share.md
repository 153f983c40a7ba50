# Heavy robots get 0.85 of their share

**Found by** a model checking the tests that the new ticks changed.

**Showed.** In the simulator, robots of weight 3 on a short pool fell from 0.885 of their share to 0.849. The test's
bound is 0.86.

**Cause.** Not traced. It came with the new ticks.

**Fix.** None yet.

**Test.** `tests/known-bugs/suites/heavy-robots-short-of-share.py`, which is expected to fail.
