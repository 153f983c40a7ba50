# A robot crept where only some servers took its cameras or state

Area: blame. Status: fixed.

**Found by** a model reading [the fix for goals](goal-task-creeps-in-mixed-pool.md).

**Cause.** Servers of one version were taken for alike, so the rejections of those that need another camera or more state values counted against all.

**Fix.** Each offer has a digest of those inputs, and tiers part by it. A rejection says that the frame lacked an input. The robot then keeps away from that digest
for 10 s, unless no other is left.

**Test.** `Blame.ARobotGoesToTheServersOfItsVersionWhoseCamerasAndStateItHas`, `test_a_robot_finds_the_one_server_of_its_version_whose_inputs_it_has`.
