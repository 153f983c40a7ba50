# A robot whose instruction often changed never got a turn

Area: pacing. Status: fixed.

**Found by:** a model testing the relay.

**How it showed:** One of eight robots on a short pool got a new instruction every 4 s. It drove 0 m in 65 s,
and status saw no long wait.

**Cause:** Each instruction restarted the wait, in the robot and in the relay, so the robot went to the back
of the line before it fell due.

**Fix:** A relay keeps the robot's place, the rest of its metre, and the fact that it is under way, unless it
has parked. In the robot, an instruction ends only the part of the wait before it last moved. That change
alone gave the robot 1.38 times its share, since each instruction earned it the head start for turning round.

**Test:** `Cluster.ARobotWhoseInstructionOftenChangesKeepsItsPlaceInLine`,
`AccountTest.ANewInstructionKeepsTheWaitAndTheRestOfTheMetre`.

**Cost:** A trip that follows another with no park has no head start. Over the 120 sites, mean metres stayed
at 1.049 of the earlier releases', the worst went from 0.959 to 0.951, and the mean wait from 0.847 to 0.852,
against the change in the robot alone.

That head start was for turning round. Without it the longest wait on `empty` rose from 17.1 to 18.4 s over ten seeds, and on
`eased-empty` from 15.3 to 16.9 s over three, with the same metres. Giving it back would let a robot
[gain turns by new tasks](parking-takes-extra-share.md).
