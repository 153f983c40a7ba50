# Plans that were too short stranded a pinned robot, even after the mend

Area: blame. Status: fixed.

**Found by** a model testing the model adapters, and a model testing the robot libraries.

**Showed.** A canary's plans shrank to one step, and so were over when they arrived. Its robot never fell back, and
still stood 60 s after the mend.

**Cause.** Such a plan counted as the pin's success and the robot's failure. The robot's trials then all became probes
of the idle fallback, whose answers were dropped.

**Fix.** A plan that ends before it can start is a wrong answer. It is still delivered, since it may say that the task
is done. A probe no longer takes the place of a trial.

**Test.** `Faults/BadServer.ThatIsACanaryLeavesALoneRobotToItsFallbackUntilItIsMended/short_plans`.

**Cost.** None.
