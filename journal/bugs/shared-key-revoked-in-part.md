# Revoking a shared key did less or more than it said

Area: sites. Status: fixed.

**Found by** a model that used `leash keys` on a region's folder.

**Showed.** "Revoked every key" left the key working at a site whose master had been restored, and at all other sites if one keyring was named.
A site's own node of the same name was revoked with the shared one, or lost its entry when the shared key was issued.
After a restore, a renewed key silently left that site out.

**Cause.** A node was whichever entries had its name.

**Fix.** A restored keyring regains a shared node from its `.issued` note and the other keyrings. A key for all sites is revoked at all, listed or not.
The message names the sites. A site's own namesake is another node: `revoke` spares it and says so, and `issue` refuses to displace it.

**Test.** `test_a_shared_key_is_revoked_at_a_site_whose_master_is_from_before_it` and `test_a_shared_key_leaves_a_sites_own_namesake_alone`.

**Cost.** None.
