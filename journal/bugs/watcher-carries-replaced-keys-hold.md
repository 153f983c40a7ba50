# The watcher carried a revoked key's hold once its owner had a new key

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** York had refused the key, and took the hold from the watcher.

**Cause.** An order named its giver, but not the giver's key.

**Fix.** None. [One was built](../paths/three-guesses-about-orders.patch), and undone. The relay refused a copy whose key's
generation it had revoked. But a rightful hold then never reached a site once its giver's key was renewed with `--keep-newest`,
and robots drove. The keyring is the same in both cases, and no clock tells whether the order came first.

**Test.** `tests/known-bugs/orders/watcher-carries-replaced-keys-hold.py`.
