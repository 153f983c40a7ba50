# A run of odd answers ends the check of a steered robot's curve

Area: models. Status: open.

**Found by** a model fixing [the same for one answer](one-odd-answer-frees-straying-robot.md).

**How it showed.** A robot stood beside too tight a circle. After five answers that led straight on, it strayed by 2.6 m. Three did so in 5 of 300 closed loops. With one such answer in 30, 60 of 100 robots strayed by over 1 m in 70 s.

**Cause.** Five answers of nine are a new path, and so is the return to the curve. The robot may drive round to a new path, and the check then waits for 16 plans within reach. The angle grows on the way round to a straight line too, so growth alone does not tell the two apart. Each odd plan that is within reach also drives.

**Fix.** None. A median of 15 lagged, and 17 of 300 robots strayed over 35 cm after three odd answers, against 5. Dropping even plans within reach while the median is lost kept all 40 robots within 1 m under frequent odd answers. But it also drops a sound fallback's first plans, which the `LostPath` tests forbid.

**Test.** `tests/known-bugs/suites/run-of-odd-answers-frees-straying-robot.py`, which is expected to fail.
