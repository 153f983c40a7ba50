# Noise stops a steered robot that swings onto a line

Area: models. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** With 2 cm of noise at 0.8 m/s, 6 of 45 robots stood on a change of lane by 0.5 m. With no noise, none of 36 did.

**Cause.** Probably that [the rule for such a swing](clean-lane-change-stops-robot.md) needs five paths in a row that each close in.

**Fix.** None was tried.

**Test.** `tests/known-bugs/models/noisy-lane-change-stops-robot.py`, which is expected to fail.
