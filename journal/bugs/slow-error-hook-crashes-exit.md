# A slow error hook crashed a Python program's exit

Area: library. Status: fixed.

**Found by** a model testing the fix for [a slow listener](slow-listener-crashes-exit.md).

**How it showed.** A program ended with no `close()`. Its listener raised, its `sys.unraisablehook` took 6 s, and it died of SIGABRT.

**Cause.** The interpreter ends a thread that wakes after the exit has given up on it. The hook ran outside the handler for that.

**Fix.** The hook is called as a callback is, with no destructor in between.

**Test.** `Python.AnErrorHookThatWakesAsTheInterpreterEndsDoesNotCrashIt`.

**Cost.** None.
