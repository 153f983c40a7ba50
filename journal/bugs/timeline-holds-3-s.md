# A robot's last 30 s held 3 s

Area: status. Status: fixed.

**Found by:** a model testing the live page.

**How it showed:** On an ample pool, the timeline of a robot that had just been picked was blank before its
last 3 s. The bar of a dead robot ran up to the present.

**Cause:** A relay kept 96 events for each robot, whatever their age. The page drew the last epoch up to now.

**Fix:** A relay keeps the events of the last 32 s, up to 4,096. The bar ends where the robot was last heard.

**Test:** `Cluster.ABusyRobotsTimelineHoldsHalfAMinute`, and
`test_a_robot_that_is_picked_shows_its_last_half_minute_at_once` and
`test_a_silent_robots_epoch_ends_where_it_was_last_heard` in a browser.

**Cost:** About 40 kB for a robot that has a call for every frame.
