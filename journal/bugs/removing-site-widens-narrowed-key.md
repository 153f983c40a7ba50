# Removing a site widened a key that was for that site alone

Area: keys. Status: fixed.

**Found by** a model testing keys and regions, on real processes. An operator's key was narrowed to York, and York was removed. The next key was for
every other site, and lifted a hold at Leeds. In the same way, an `issue` that was interrupted and repeated kept 2 sites of 39.

**Cause.** A shared key's sites were inferred from the newest entry that was left in the folder.

**Fix.** Each keyring that a new key leaves out records that generation. If the newest key is for none of the folder's sites, or a keyring has neither
that key nor such a record, `issue` asks for `--site`. The record names no site, so a rename leaves it true. It looks like a node's entry, since older
relays refuse a keyring with a new field.

**Test.** `test_a_narrowed_key_is_not_widened_once_its_site_is_removed` and
`test_a_master_that_missed_a_shared_key_neither_drops_its_site_nor_keeps_an_older_key`.
