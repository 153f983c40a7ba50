# `--wait` and status counted the wrong robots for an area

Area: orders. Status: fixed.

**Found by** a model testing orders, and one checking a record of requests.

**How it showed.** A robot whose state was only x and y was said to obey while it drove. A robot that was held for want
of a position was left out.

**Cause.** The relay worked out a position of its own, from old telemetry and by other rules than the robot.

**Fix.** The robot names the orders that bind it. Relays and status have no geometry.

**Test.** `test_an_area_counts_the_robots_that_it_binds_and_a_lost_one_has_no_place`.
