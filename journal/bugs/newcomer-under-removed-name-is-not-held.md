# A newcomer that took a removed site's name got no joining hold

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** York's keyring was replaced by that of another cluster, also called york. Its robot drove through the region's hold. An operator's older key also
took the site that had left for the newcomer, so `hold --all --wait` exited with 0 while the newcomer drove.

**Cause.** The other keyrings listed their sites by name alone.

**Fix.** Each listed site also has the id of one of its secrets, and that id alone decides whether a site joins. A keyring keeps the ids
of its retired secrets, so a rotation changes nothing. The special cases for a renaming and for a clash of names are gone.
Relays report the ids, and a command fails if a site that it reaches does not go by the id that the others list for that name.

**Test.** `test_a_newcomer_that_takes_a_removed_sites_name_holds_its_robots` and `test_an_old_key_does_not_take_a_removed_site_for_its_namesake`.
