# A steered base drove paths that no model had drawn

Area: models. Status: fixed.

**Found by** a model that drove real robot processes with `min_turn_radius_m`.

| how it showed | cause | fix |
| --- | --- | --- |
| With a least radius of 2 m, a plan on a circle of 0.44 m drove on one of 2 m. For a turn on the spot at 0.35 rad/s the robot stood for good, and status said WELL and "driving". With `output.tolerance = 1.2`, no turn at all was dropped. | The cut was held against the tolerance times `max_turn_rate`. That tolerance is raised for slowing, which keeps the path. A cut does not. | The cut is held against the step's own turn rate, or 0.4 rad/s for noise, and at most the usual tolerance counts. |
| For a goal 5 cm behind, the robot drove a circle of 5 m. It circled a goal at (0.3, 0.4) for ever. Arrivals overshoot by up to 4 cm, so any could end so. | Every path that did not lead ahead was driven round. | A path that stops within the least radius is driven only while that brings the robot nearer. Status names an end that stays over 10 cm away. |

Driving straight on until the goal is outside the circle would reach it. That was not built, since it too drives metres that the model never saw.

**Tests.** `Translate.NoToleranceLets...`, `Translate.ASteeredBaseDrivesNoCircle...`, and `tests/real/models/test_fit.py`.

**Cost.** None for a base that turns on the spot. A steered one no longer reaches a goal that is behind it by less than its radius.
