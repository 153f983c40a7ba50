# The upgrade's checklist left a site with a dead relay standing

Area: orders. Status: fixed.

**Found by** a model testing the upgrade.

**How it showed.** A site of b9fe3438 named its dead relay in `retired`, as the checklist said, and stood from the other's upgrade on.

**Cause.** A file of b9fe3438 has no addresses, so nothing ties the listed address to the retired name. That address may be a third relay's.

**Fix.** The checklist also has the address taken out of `relays` and the keyring. The relay is unchanged: letting any retired name excuse
an address [was a hole](restore-from-before-third-relay-steers.md).

**Test.** None of its own. The mended steps were run on a site of b9fe3438.
