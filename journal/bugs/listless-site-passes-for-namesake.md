# A removed site with no list of sites passes for its namesake

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** York left with a keyring of b9fe3438, and a new site took its name. An older key's hold exited with 0, and the new York drove.

**Cause.** A site shows which one it is by its own list, and this one has none.

**Fix.** None. Refusing every site with no list would fail all orders during an upgrade. The upgrade's checklist has every keyring installed, which gives it a list.

**Test.** `tests/known-bugs/orders/listless-site-passes-for-namesake.py`, which is expected to fail.
