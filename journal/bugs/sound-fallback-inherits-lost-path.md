# A sound fallback cannot free a robot that has lost its path

Area: models. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** The pin led round too tight a circle to the left. The fallback led to a far goal on the left too, and its plans were dropped for good.

**Cause.** Since [a second version frees no lost robot](second-version-frees-straying-robot.md), any path beyond the robot's tightest turn on that side counts as the same curve.

**Fix.** None. Taking a jump of 0.5 rad at a change of version for a new path freed one robot of three, and was dropped. The old bug was worse, since the robot strayed by 3 m. A new task frees it.

**Test.** `tests/known-bugs/suites/sound-fallback-inherits-lost-path.py`, which is expected to fail.
