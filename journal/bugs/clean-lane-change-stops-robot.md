# A steered robot stood for good as it swung onto a straight line

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A model with no noise aimed 0.3 to 0.5 m ahead on a line 0.5 to 1.2 m aside. 20 of 36 robots stood.

**Cause.** [The count of medians](one-odd-answer-frees-straying-robot.md) first sees the fifth path, by which the robot had turned. So it missed that the path had begun beside the robot, and took the swing across it for a loss.

**Fix.** As the median comes to a side, it goes by the first of five paths that closed in there. Either condition alone let an odd answer free a straying robot.

**Test.** `Slip.ARobotMaySwingAcrossAPathThatWasBesideItOnlyAtFirst`.
