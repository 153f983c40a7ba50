# Two real tests failed after a stall of the host

Area: bases. Status: fixed.

**Found by** a full run of the tests.

**How it showed.** A robot missed a tick, and then stood for good, waiting for its base to rest.

**Cause.** Those tests' own odometry kept to the last command, though their base claimed to obey deadlines. The robot was right to wait.

**Fix.** Their odometry brakes from the deadline, as the rig's does.

**Test.** With a pause of 60 ms, that robot stood for good before, and drives on now.
