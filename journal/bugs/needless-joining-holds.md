# A site that never left its region can get a joining hold

Area: orders. Status: open.

**Found by** three models testing recent fixes.

**How it showed.** York left, Hull joined, and York returned: Hull was held again. So was a site whose master was restored from before a renaming, and renamed again. So were both sites, after one was given the other's name by mistake and renamed back.

**Cause.** A site joins if any other keyring omits it. The lists had only names, and cannot tell a site that was away from one that the other has missed.

**Fix.** Sites are [told apart by their secrets](newcomer-under-removed-name-is-not-held.md), which ends the two cases with names. The first is kept on purpose.
The returning site may have orders that the newer one lacks, and no keyring tells whether it has. `leash keys` names each such site.

**Test.** `test_a_site_that_never_left_does_not_join_under_a_new_name_or_secret`. `tests/known-bugs/orders/returning-site-holds-newer-site.py` shows what is left.
