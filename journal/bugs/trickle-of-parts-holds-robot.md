# A robot stays with a relay whose path loses most, but not all, of its frames

**Found by** a model reviewing the fixes to the wire. With 65 to 80% of full packets lost, a robot stood for 12 to 35 s or more beside a
sound standby. With all of them lost, it moves in 1.3 s.

**Cause.** Each part that arrives counts as progress, though no frame is whole in time. Heartbeats pass, so the relay loses no race.

**Not fixed,** and no mend was tried. Only whole frames could count, but a large goal image on a slow link must not then move the robot.

**Test.** `tests/known-bugs/suites/trickle-of-parts-holds-robot.py`.
