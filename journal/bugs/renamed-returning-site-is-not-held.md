# A site that was renamed as it returned held no robot

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** York returned under a new name, and drove through the region's hold.

**Cause.** No keyring lists a new name, so a renamed site was spared the check.

**Fix.** The check goes by the name that the site had.

**Test.** `test_a_renamed_site_joins_only_if_it_was_away`.
