# `hold --all --wait` exited with 0 while a site that was newer than the key drove

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** York's robot drove on, and nothing named York.

**Cause.** The command took the sites from its key alone.

**Fix.** Each keyring lists the region's sites, as entries that older releases read as nodes. Relays report the list.
The command gives its order where it can, names the other sites, and exits with 5. That needs one site that the key
reaches to have installed its keyring since.

**Test.** `test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there`.
