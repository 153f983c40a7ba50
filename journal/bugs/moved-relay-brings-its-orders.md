# A relay that moved brought its old site's orders

Area: orders. Status: fixed.

**Found by** a model testing keys.

**How it showed.** York's robot stood under Leeds's hold.

**Cause.** A relay's file named no cluster.

**Fix.** The file names its site and the ids of its keyring's secrets, retired ones too. A relay refuses the file if both differ.

**Test.** `test_a_relay_that_has_moved_to_another_cluster_brings_no_orders`.
