# An old note overrode a newer master's list of sites

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The office was restored whole, and its masters were mended from the relays. A returning site then drove through
the region's hold. A site that had joined dropped out of the list, so a hold that missed it exited with 0
(old-note-drops-site-from-region).

**Cause.** Only the `.issued` note numbered its lists, so it always outranked the keyring.

**Fix.** The keyring dates its list, as it does a key, and the newer of the two stands. The same hold was lost if `keys issue` could
write the other keyrings but not the returning site's. That site's is now written first.

**Test.** `test_a_master_that_is_newer_than_its_note_*` and
`test_a_returning_site_joins_although_its_keyring_could_not_be_written_at_first`.
