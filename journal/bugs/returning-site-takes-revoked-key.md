# A site that returned took a key that was revoked while it was away

Area: keys. Status: partly fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A revoked operator's key lifted the region's hold at York, whose robot drove.

**Cause.** A revocation reached only the keyrings that were in the folder.

**Fix.** A returning site takes each revocation of a shared node on which the sites that it left agree, and `leash keys` names those nodes.
If it no longer lists them, it goes by all others, but only if it comes alone to two or more. Otherwise nothing tells who stayed, and no site takes any.

A model that tested the first form of this fix found four faults in it, and three more in the second. All are mended:

- A key got back its old weight and role.
- Of two sites that returned together, the second to leave hid the revocation from the first.
- A key that had been narrowed to other sites passed for a renewed one.
- A renewed key passed for a revoked one, so the site refused the watcher's copies of its holds.
- A site that had joined since knew of no revocation, which hid it.
- A region with no operator passed on none.
- A region's only site took the revocations of one that returned, and refused its own operator.

One is open: a region's only site takes the revocations of two that return from a region of their own. `leash keys` says so, and a new key mends it.
Nothing tells that from one site that returns to two. `tests/known-bugs/keys/lone-site-takes-returners-revocation.py` shows it.

**Test.** `test_sites_that_left_in_turn_return_to_a_keys_revocation_and_its_new_weight`,
`test_a_site_that_returns_refuses_keys_that_all_others_revoked_meanwhile`, the two other `test_a_site_that_returns_` tests,
`test_a_key_that_was_narrowed_while_a_site_was_away_stays_revoked_there` and
`test_the_only_site_that_stayed_takes_no_revocation_from_one_that_returns`.
