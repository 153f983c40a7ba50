# A restored master issued a key that its node refused

Area: keys. Status: open.

**Found by** a model testing keys.

**How it showed.** During a rotation, a server that the backup never knew got generation 1, and refused it as an older copy.

**Cause.** A first key had no date.

**Fix.** While the secret is being replaced, a first key is dated too. Dating every first key was tried, and failed: generation 1
is what lets a robot run with no place for notes, and `keys list` could no longer say that a node has no older key. A new key also
outranks the key file that it overwrites. With no such file, outside a rotation, the node still refuses such a key, and says to issue it once more.

**Test.** `test_a_restored_master_outranks_keys_that_it_never_knew` and `test_a_restored_master_outranks_the_key_that_it_overwrites`.
