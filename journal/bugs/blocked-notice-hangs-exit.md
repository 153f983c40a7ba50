# A blocked Notice hung close() and the exit

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** A Python notice wrote to a full pipe, and the program had not exited 15 s after its end.

**Cause.** The notices' thread was joined with no limit.

**Fix.** Python's notices have a queue of their own, which `close()` leaves behind once one call has lasted 3 s. That
is safe, as the function is kept alive and a closed robot raises. Python's exit
also gives up on a listener or a `send` after 3 s, and Ctrl-C ends `close()`'s wait for one. The robot has stopped by then, and is
never freed, so its log's folder stays taken.

**C++** at first kept waiting, since a destructor cannot tell a slow call from a stuck one, and a call that is left running may use
the Robot and its own captures after they are freed. But a program that never ends is never restarted either. So the destructor now gives up
after 5 s of one call, says so, begins no other call, and leaves the robot's insides unfreed. The wheels rest and the log has ended by then.
`exit()` gives up after 3 s. Replacing callbacks with a call that waits for the next event would end the whole kind of bug, but break every program of 0.4.0.

**Left.** Such a call may go on, and use what the program has freed: `library/stuck-listener-outlives-its-captures`. Cancelling its thread was tried, in a small program. That ends a
`sleep`. But a call that waits for a mutex still goes on, and one with `catch (...)` aborts the program, which would leave its other robots unbraked.

**Test.** `Python.ABlockedNoticeDoesNotHoldUpTheExit`, `ABlockedListenerDoesNotHoldUpTheExit`,
`CtrlCEndsTheWaitForABlockedListener`. `tests/real/callbacks`.

**Cost.** One more thread for a Python robot with a notice.
