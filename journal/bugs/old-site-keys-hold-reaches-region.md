# The hold of an earlier release's key for one site reached every site

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** `hold --all` under a key of b9fe3438 for Leeds alone held York too.

**Cause.** That key's file does not say that it is for chosen sites.

**Fix.** The relay says so from its keyring, as it hands out the order's id. If that keyring is older than the key, no node knows:
a key for all sites from before York joined has the same bits, and its hold must spread.

**Test.** `test_the_watcher_leaves_the_hold_of_an_earlier_releases_narrow_key_at_its_site`.
