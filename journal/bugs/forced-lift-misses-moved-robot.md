# A lift missed a robot that had moved, or a site that was renamed

Area: orders. Status: fixed.

**Found by** a model testing orders, and one testing keys.

**How it showed.** The lift exited with 0, and the robot stayed held.

**Cause.** A lift went only to the site that its order named, and a round with no site counted as durable.

**Fix.** A lift goes to every site. It must be durable at the order's site, or at all if it is forced or the key has no
such site.

**Test.** `test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there`.

**Cost.** A lift of one site's order waits up to 1.5 s for another site that is silent.
