# An order exits with 5 though it reached a site that began anew

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** York got a fresh keyring. Until Leeds installed its own, a new key's hold was in force at both, but was said not to reach York.

**Cause.** The two sites' lists name different Yorks, and nothing shows which list is the later.

**Fix.** Only the words: the key "may" not reach it, and the message names the mend. Exiting with 0 would let an old key miss a new site.

**Test.** `tests/known-bugs/orders/reached-namesake-fails-order.py`, which is expected to fail.
