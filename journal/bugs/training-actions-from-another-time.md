# Training rows had the commands of another moment, or of another task

Area: logs. Status: fixed.

**Found by** a model testing the logs. After the clock was set back, 78 of 129 rows turned the other way than the robot did. With no step, each episode's last 2 s taught the next task's motion (training-rows-take-next-tasks-actions).

**Cause.** The example joined frames to commands by wall time, whichever instruction those commands served.

**Fix.** `frames.jsonl` gives each capture's tick, and the ticks that its instruction drove. A frame with a plan gets its tick from the robot's own clock. Any other gets one only if the wall clock showed its time once, which also serves stored clips. The columns of `--csv` stay as they were.

**Test.** `test_training_rows_have_their_own_tasks_commands_though_the_clock_steps`, and `Folders.AFrameWithNoPlanHasNoTickIfTheClockShowedItsTimeTwice`.
