# A blocked Notice hung close() and the exit

**Found by** a model testing the robot library.

**How it showed.** A Python notice wrote to a full pipe, and the program had not exited 15 s after its end.

**Cause.** The notices' thread was joined with no limit.

**Fix.** Python's notices have a queue of their own, which `close()` leaves behind once one call has lasted 3 s. That
is safe, as the function is kept alive and a closed robot raises. **C++ is unchanged:** its destructor brakes, ends
the log and then waits, since a Notice that was left running would use the Robot and its own captures after they were
freed. The same holds for listeners and a `deadline_base` callback that never return.

**Test.** `Python.ABlockedNoticeDoesNotHoldUpTheExit`.

**Cost.** One more thread for a Python robot with a notice.
