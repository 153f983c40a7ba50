# Programs started from a listener ignore SIGTERM

Area: library. Status: open.

**Found by** a model testing the robot library.

**How it showed.** A child of `on_task_end` ran on after `terminate()`.

**Cause.** Leash's threads block signals, and a mask outlasts `exec`.

**Fix.** Only for a Python program that has a handler for SIGTERM, as each needs in order to brake at that signal. Its callbacks run with SIGTERM open. That is safe, since
Python runs the handler on the main thread wherever the signal lands, and the signal cannot kill the process. A C++ handler would run on Leash's thread, so C++ is left as it was,
and can give a child its own mask with `posix_spawnattr_setsigmask`.

With no handler it is not fixed. Running each callback under the mask of the thread that gave it mended this, and a reviewing model
showed the price: a program that blocks SIGTERM later, for a signalfd, had it delivered on the listener's thread, and
4 of 8 robots died at 0.8 m/s. That was undone. A fork handler cannot help, since `posix_spawn`, `popen` and Python's
`subprocess` run none. The header and the stubs now state the mask.

A child takes the mask of the thread that starts it, so any mend must open that thread to SIGTERM for a while. Copying the
main thread's present mask before each call was considered, and not built: it has the same flaw if the program blocks a signal
during a call, or waits in `sigwait`, which shows as unblocked. A robot that dies unbraked is worse than this bug.

Python can be told to use `fork` in place of `vfork`, so that a fork handler could clear the mask. That was not built either: it changes the whole program,
[a fork costs the robot ticks](fork-skips-ticks.md), and C++ would gain nothing.

**Test.** `Shutdown.CallbacksTakeNoSignalFromTheProgram` guards against the failed mend. `tests/real/callbacks/test_children.py` has both cases for Python.

**Cost.** None.
