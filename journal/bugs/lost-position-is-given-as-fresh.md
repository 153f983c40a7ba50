# A lost robot was shown where it had been, or at the origin, and the page could not find it

Area: status. Status: fixed.

**Found by** a model testing the watcher, and one testing the live page.

**How it showed.** `/robots.json` gave a position that was 8 s old. Find said "No such robot" for one whose position was
NaN.

**Cause.** Telemetry could not say that it had no position. Find searched only the robots on the floor.

**Fix.** The position is optional, and ends after 2 s. Find also searches the robots that have none.

**Test.** `test_an_area_counts_the_robots_that_it_binds_and_a_lost_one_has_no_place`.
