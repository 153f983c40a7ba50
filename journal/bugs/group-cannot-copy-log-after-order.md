# A log's group could not copy it after an order

Area: orders. Status: fixed.

**Found by** a model following the manual.

**How it showed.** `leash log copy` and `tar` failed on the file `orders`.

**Cause.** That file had mode 600.

**Fix.** It has 640, and an older one gets that at the next start.

**Test.** `test_the_logs_group_may_read_a_robots_orders`.
