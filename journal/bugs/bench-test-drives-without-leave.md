# The bench test drove a held robot, and drove on old keys

Area: bases. Status: fixed.

**Restraints.** `leash base-test` went to top speed under a saved hold, stop, speed limit or operator's order, and through a hold on its ROS topic. The question said so, but whoever runs the
test need not know that someone else holds the robot. The test now reads both of the robot's folders and its copy of the orders, and refuses. It writes nothing there, since a file that root made could bar the robot later.

Two things do not bar the test. A fault of the base is a reason to run it. An order for an area is only named: the test has no position, and a standing slow zone would bar it for good.

**Keys.** Two reads of the space bar within 250 ms counted as a held key. So two taps drove the wheels for 250 ms. So would keys that a stalled link delivered after the person had let go.
The key must now repeat for 500 ms, and a read of over 16 keys starts that time again. A link that delays every key evenly still cannot be seen.

tests/real/base_test has both.
