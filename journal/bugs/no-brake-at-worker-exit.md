# A Robot in a multiprocessing worker did not brake at its exit

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** The last command was 0.8 m/s, and the log had no clean end.

**Cause.** A forked worker skips `atexit`.

**Fix.** A Robot that starts in a worker also registers with multiprocessing's finalizers. Those run before the
worker's threads are joined, so ours joins them first.

**Test.** `Python.ARobotInAWorkerEndsCleanlyAfterThatWorkersThreads`.

**Cost.** None.

A reviewing model found that a thread could start its Robot after the finalizers had run. Such a Robot gets a thread
that outlasts the others, and then closes it: `Python.ARobotThatStartsAfterItsWorkersTargetHasReturnedEndsCleanly`.
It also found that Ctrl-C, while the finalizer waited for threads, skipped the close:
`Python.ARobotInAnInterruptedWorkerEndsCleanly`.
