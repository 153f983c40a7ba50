# A Python listener swallowed the SIGTERM that its program waited for

Area: library. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** A program blocked and ignored SIGTERM, and looked for it with `sigtimedwait`. It never saw the signal, and its robot drove on.

**Cause.** Callbacks [opened SIGTERM for their children](listener-children-ignore-signals.md) under any disposition but the default.

**Fix.** SIGTERM stays blocked if it is ignored, or once any thread of the program has called a robot, or given a callback, with SIGTERM blocked. Otherwise the signal only runs the program's own handler.

**Test.** `test_a_listener_leaves_sigterm_to_a_program_that_waits_for_it` in `tests/real/callbacks/test_children.py`.

**Cost.** None.
