# The hold of an earlier release's key for one site reached every site

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** `hold --all` under a key of b9fe3438 for Leeds alone held York too.

**Cause.** That key's file does not say that it is for chosen sites.

**Fix.** None. [One was built](../paths/three-guesses-about-orders.patch), and undone. The relay said from its keyring that the
key is narrow. But a restored master's keyring said that of a key for all sites, whose hold then stayed at one site while another
drove.

No other file can tell either. With b9fe3438's `leash keys`, issue `night --site leeds` in a region of one site, and copy the folder.

| copy | then |
| --- | --- |
| a narrow key | Issue `night --site leeds` again. Issue a robot's key. |
| a key for all sites | Back up the master. Issue `night --all-sites`. Restore the master. Issue the same robot's key. |

If both run within one second, `diff -r` finds the keys, keyrings and notes equal. Once a second site joins, the second key's hold
must reach it. So the first key's does too, which errs toward standing. The upgrade's step of issuing each key again ends it.
A model that did not write this ran both copies, and found them equal.

**Test.** `tests/known-bugs/orders/old-site-keys-hold-reaches-region.py`.
