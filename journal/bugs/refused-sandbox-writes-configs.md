# A sandbox that was refused still wrote its configs

Area: lab. Status: fixed.

**Found by** a model reading the code.

**How it showed.** A run with a bad `--set`, or a port that was taken, replaced an earlier run's configs.

**Cause.** It checked its configs by reading them back from the disk.

**Fix.** It checks every draft, the robots' too, and tries every node's ports, before it writes any.

**Test.** `test_a_run_that_is_refused_writes_no_config`, `test_nor_does_a_taken_port_of_any_node_or_a_wrong_setting_of_a_robot_change_one`.

**Cost.** A file that a `robot.` setting names, such as a broker's certificate, must be on the sandbox's computer too. Otherwise edit the robot's config.
