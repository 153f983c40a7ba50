# After a replug, a forked child kept the keeper's port

Area: bases. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** The restarted robot said that another program had the port.

**Cause.** A child closes only descriptors whose inode was noted, and the new device had another.

**Fix.** The descriptor is noted again after each opening.

**Test.** `test_no_child_keeps_a_port_that_was_opened_again`.
