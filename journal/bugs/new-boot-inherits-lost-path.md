# A restarted robot stood on a new task, for the last one's lost path

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A steered robot lost its path, and restarted with another task that led to the same side. It drove 0 m in 15 s.

**Cause.** The relay knew a new task by its number, and each boot's first task is number 1.

**Fix.** A new boot that has not yet driven starts the count anew if its telemetry gives other words for its task. A restart alone does not, since the robot would then drive round and leave the same curve. So tasks that differ only in their goal image, or after 200 bytes, count as the same after a restart.

**Test.** `LostPathAndRestart.OnlyAnotherTaskFreesTheRobot`.
