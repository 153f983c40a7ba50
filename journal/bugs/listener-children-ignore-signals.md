# Programs started from a listener ignore SIGTERM (open)

**Found by** a model testing the robot library.

**How it showed.** A child of `on_task_end` ran on after `terminate()`.

**Cause.** Leash's threads block signals, and a mask outlasts `exec`.

**Fix.** Not fixed. Running each callback under the mask of the thread that gave it mended this, and a reviewing model
showed the price: a program that blocks SIGTERM later, for a signalfd, had it delivered on the listener's thread, and
4 of 8 robots died at 0.8 m/s. That was undone. A fork handler cannot help, since `posix_spawn`, `popen` and Python's
`subprocess` run none. The header and the stubs now state the mask.

**Test.** `Shutdown.CallbacksTakeNoSignalFromTheProgram` guards against the failed mend.

**Cost.** None.
