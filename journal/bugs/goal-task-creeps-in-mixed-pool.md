# A task with a goal image crept where only some servers took goals

Area: blame. Status: fixed.

**Found by** a model testing models.

**How it showed.** One of five servers of a version had `[model.goal]`. The robot drove 2 to 9% of its metres.

**Cause.** Relays did not know which servers take goals, so the others' rejections counted against the whole version.

**Fix.** Each offer says which tasks its server takes, and a robot's frames go only to those that suit. If none does,
the robot tries them all, so that status has the model's reason.

**Test.** `Blame.ATaskWithAGoalGoesToTheServersOfItsVersionThatTakeGoals`.
