# Restoring one site's master keyring held another site's robots

Area: keys. Status: fixed.

**Found by** a model testing upgrades and restores.

**How it showed.** Leeds's master came back from before York had joined. The next shared key marked York as joining, and its robots stood.

**Cause.** A site was new if any other keyring omitted it, even a keyring that its own note showed to be an old copy.

**Fix.** The note keeps the list of sites, and a keyring takes that list. A first fix took the list from the other keyrings. Another model showed that
a returning site then vouched for itself, and drove through a hold. So it did before either fix, if the backup still listed that site.

**Test.** `test_a_restored_master_makes_no_other_site_join_again`, and the one after it.
