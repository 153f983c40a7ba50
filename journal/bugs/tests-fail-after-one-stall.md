# Tests failed after one stall, or a slow discovery

Area: tests. Status: fixed.

**Found by** looping the suites on crowded cores. Processes started up to 0.3 s late, and a real-time thread held all the cores for 20 to 400 ms every few seconds.

**How it showed, and why.** In each case the robot was right.

| test | what it assumed |
| --- | --- |
| `test_a_quiet_publishers_count_shows_whether_a_limit_was_missed` | The bridge has found a node 0.3 s after the node found it. On Fast DDS it had not, in two of five runs. |
| `Python.ADescriptorGetsEveryTickOnTimeWhileTheInterpreterIsHeld`, `Python.TasksHoldsAndTheSignOff`, `test_a_localiser_that_is_lost_puts_its_robot_in_every_area` | A zero always comes. After a stall none does until odometry shows rest, and these had no odometry. |
| `test_a_vehicle_in_cpp_may_exit_in_mid_drive_or_while_it_dials` | Likewise, and its wheels never braked by themselves. |
| `TaskTest.AHoldIsNoFaultDrawsNoServerAndHidesNoFault` | No halt comes before its hold. Under QEMU the log's first sync was late. |
| `test_training_rows_have_their_own_tasks_commands_though_the_clock_steps` | No tick is missed near the change of task. |
| `test_a_loaded_robot_that_takes_530_ms_halts_and_says_why_until_it_is_cleared` | The first stop is from top speed. |
| `test_quality_falls_to_its_bound_while_the_radio_is_short_and_then_rises` | Two robots' qualities fall together. This cause is inferred from one failure. |

**Fix.** Each waits for its fact, or allows for a stall only where a bare timer or the robot's own notice shows one.

**What remains.** With a stall every second, two tests that want 75% of top speed fail, and the training table can lack a task.
The fleet that passes posts runs out of time if its two cores are shared several times over.
