# Programs started from a listener ignored SIGTERM

**Found by** a model testing the robot library.

**How it showed.** A child of `on_task_end` ran on after `terminate()`.

**Cause.** Leash's threads block signals, and a mask outlasts `exec`.

**Fix.** Each listener, notice and Python callback runs under the mask of the thread that gave it.

**Test.** `Shutdown.CallbacksRunUnderTheProgramsSignalMask`, and the mask in
`Python.ABlockedNoticeDoesNotHoldUpTheExit`.

**Cost.** Three system calls for each call.
