# A Python listener of over 3 s crashed the program's exit

Area: library. Status: fixed.

**Found by** a model reviewing the changes since 0.3.0.

**How it showed.** A program ended with no `close()` while its listener retried for 5 s. It died of SIGABRT or SIGSEGV, after
the brake and the log's end.

**Cause.** The exit [leaves such a call behind](blocked-notice-hangs-exit.md), and the interpreter ends its thread when it wakes.
That unwound pybind11's frames, which freed the arguments without the interpreter's lock, before Leash's handler was reached.

**Fix.** Each callback is a bare call, with the handler right around it.

**Test.** `Python.AListenerThatWakesAsTheInterpreterEndsDoesNotCrashIt`.

**Cost.** None.
