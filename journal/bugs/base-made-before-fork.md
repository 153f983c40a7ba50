# A descriptor_base that was made before a fork never drove

Area: library. Status: fixed.

**Found by** a model reviewing these fixes.

**How it showed.** In the worker the robot drove 0.09 m in 10 s, with no notice.

**Cause.** The base's watcher thread began when the base was made, and a forked child has no such thread.

**Fix.** Each robot makes its base anew from a duplicate of the descriptor.

**Test.** `Python.AForkCostsTheMotorLoopNoPageFault` makes its base before the fork.

**Cost.** None.
