# A long task's goal image dropped out of the ring

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** Once the ring had turned, `--image` wrote the frame and no goal, and said nothing.

**Cause.** The goal was stored only with the task's first frame.

**Fix.** Every frame is handed over with its goal, and the ring stores that once in each file. `--image` says if it is
absent.

**Test.** `ImageRing.HasTheGoalOfEachFrameThatItHasAndStoresItOnceInAFile`.

**Cost.** Up to eight copies of a goal image in the ring.
