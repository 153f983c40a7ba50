# `revoke --keep-newest` left an older key at a restored site

Area: keys. Status: fixed.

**Found by** a model testing keys and regions, on real processes. The command said that it had revoked a pool's second key at Leeds, where that key
then drove a robot 2.6 m.

**Cause.** Each keyring revoked up to its own newest generation.

**Fix.** Every keyring of the folder revokes up to the region's newest generation less one, even if it does not list the node.

**Test.** `test_a_master_that_missed_a_shared_key_neither_drops_its_site_nor_keeps_an_older_key`.
