# The hold of an earlier release's key for one site reached every site

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** `hold --all` under a key of b9fe3438 for Leeds alone held York too.

**Cause.** That key's file does not say that it is for chosen sites.

**Fix.** None. [One was built](../paths/three-guesses-about-orders.patch), and undone. The relay said from its keyring that the
key is narrow. But a restored master's keyring said that of a key for all sites, whose hold then stayed at one site while another
drove.

**Test.** `tests/known-bugs/orders/old-site-keys-hold-reaches-region.py`.
