# A site whose keyring began as a copy got no joining hold

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A copy of York's keyring got its own secret and name, and joined a held region. Its robot drove.

**Cause.** Sites were told apart by any secret that they had ever had, and the two shared a retired one.

**Fix.** Where two keyrings have had one secret, the name decides.

**Test.** `test_a_site_that_was_split_from_another_joins`.
