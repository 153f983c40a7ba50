# A blocked Notice hung close() and the exit

**Found by** a model testing the robot library.

**How it showed.** A Python notice wrote to a full pipe, and the program had not exited 15 s after its end.

**Cause.** The notices' thread was joined with no limit.

**Fix.** Python's notices have a queue of their own, which `close()` leaves behind once one call has lasted 3 s. That
is safe, as the function is kept alive and a closed robot raises. Python's exit
also gives up on a listener or a `send` after 3 s, and Ctrl-C ends `close()`'s wait for one. The robot has stopped by then, and is
never freed, so its log's folder stays taken.

**C++ is unchanged:** its destructor brakes, ends the log and then waits. It cannot tell a slow call from a stuck one, and a
call that was left running would use the Robot and its own captures after they were freed. `exit()` gives up after 3 s.

**Test.** `Python.ABlockedNoticeDoesNotHoldUpTheExit`, `ABlockedListenerDoesNotHoldUpTheExit`,
`CtrlCEndsTheWaitForABlockedListener`. `tests/known-bugs/library/stuck-listener-hangs-destructor.py` and
`stuck-notice-hangs-destructor.py` show what is left.

**Cost.** One more thread for a Python robot with a notice.
