# `repeat` took a site that had the order for done

Area: orders. Status: fixed.

**Found by** a model testing a region's orders, and one checking a record of orders.

**How it showed.** `repeat` exited with 0 for a hold on one disk of two, and that disk's loss freed the robot. `repeat --wait`
asked no robot (repeat-wait-asks-no-robot, repeat-wait-passes-while-robots-drive).

**Cause.** A site where any relay had the order was skipped.

**Fix.** `repeat` goes to every site. A relay that has the order reports on its disks and robots, and adds no copy.

**Test.** `test_a_repeat_asks_a_site_that_has_the_order_for_its_disks_and_robots`.
