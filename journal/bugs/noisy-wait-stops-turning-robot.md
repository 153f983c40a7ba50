# After a noisy wait, a steered robot stands on a path that leads beside it

Area: models. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** After 25 s of "stay" with 2 cm of noise, 11 of 36 robots stood on a path at a right angle.

**Cause.** Since [paths that seem to stop are counted](slower-noisy-curve-is-left.md), a few of the waiting ones leave random bearings, and the real path passes for growth from those.

**Fix.** None was tried. Forgetting the count at a stop could free a robot that stops and goes on too tight a curve. The old bug was worse, since robots strayed by 3 m.

**Test.** `tests/known-bugs/models/noisy-wait-stops-turning-robot.py`, which is expected to fail.
