# A robot that moved ignored its new site's limit

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** A region's limit was lifted at Leeds alone. A robot from Leeds then drove at full speed at York, and was said
to obey.

**Cause.** The robot's book had the lift, and the relay took its receipt for obedience.

**Fix.** A relay reads the lifts in a robot's foreign editions, only to restrain it. A robot that has lifted one of its site's
orders gets no plans, and is named.

**Test.** `test_a_robot_that_brings_a_limits_lift_from_another_site_stands`.
