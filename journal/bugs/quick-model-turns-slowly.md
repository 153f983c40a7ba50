# A very quick model's short path turns its robot slowly

Area: models. Status: fixed.

**Found by** a model testing [the slowing of short paths](short-path-never-drives.md) with quicker models.

**Shows.** Waypoints lead 10 cm straight behind the robot, at 0.5 m/s. With a model of 20 or 45 ms, the robot turns at under 0.2 rad/s,
and arrives after 15 to 25 s. With one of 80 ms, it arrives within 5 s.

**Cause.** `spread()` slowed only a path that is over as its plan starts. A quicker answer leaves a sliver of the path, so each plan turns
the robot only briefly.

**Fix.** A short path that ends over 45° to a side is slowed too, however quick its answer.

**Test.** `test_a_quick_models_short_path_leads_to_a_goal_behind_the_robot`.
