# A timeout of 0 passed for a base that obeys deadlines

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** A controller's timeout was off, which it calls 0, and the config copied that. The wheels held 0.9 m/s
through a freeze of 3 s.

**Cause.** The kind of base was inferred from the timeout, though the program had said that it obeys no deadlines.

**Fix.** Only the program states the kind, by `obeys_deadlines` or `DeadlineMotorBase`. Any other base is refused a
timeout of 0.

**Test.** `bad_input` in `tests/python/cases.py`.

**Cost.** A program that relied on the 0 must now say so itself.
