# Python's `reload_key()` made another thread's stop wait for the disk

Area: library. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** With a disk that took 2 s, `set_local_stop` came 1.95 s late.

**Cause.** The call kept the interpreter's lock.

**Fix.** It lets go of the lock, and `close()` waits for it.

**Test.** `test_a_stop_does_not_wait_for_a_key_that_is_being_read`, in `tests/real/restraints`.
