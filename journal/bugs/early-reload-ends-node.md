# A reload ended a node that was still starting

Area: keys. Status: fixed.

**Found by** a test that timed out now and then.

**Cause.** A node read its config and keys before it handled SIGHUP.

**Fix.** The signal is blocked until then, so the reload follows the start. One that comes while the system is still loading the program ends it as before.

**Test.** `test_a_reload_waits_for_a_node_that_is_still_starting`.
