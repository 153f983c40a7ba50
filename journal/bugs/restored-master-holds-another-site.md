# Restoring one site's master keyring held another site's robots

Area: keys. Status: fixed.

**Found by** a model testing upgrades and restores.

**How it showed.** Leeds's master came back from before York had joined. The next shared key marked York as joining, and its robots stood.

**Cause.** A site was new if any other keyring omitted it, even a keyring that its own note showed to be an old copy.

**Fix.** Such a copy already took the shared keys that it had missed from the other keyrings. It now takes their list of sites too.

**Test.** `test_a_restored_master_makes_no_other_site_join_again`.
