# A relay that knew nothing vouched for keys, and for a retirement

Area: keys. Status: fixed.

**Found by** a model that restarted relays, with real processes.

**Cause.** A relay that had heard no server for 5 s vouched for its own list, so a restored archive took a revoked robot's segments. And
`retire` took a restarted relay's silence about a robot for consent, which locked out a robot whose new key had never been installed.

**Fix.** Both need a fact: a server's list, and each node heard under the newest secret. See [keys-fail-closed.md](../keys-fail-closed.md).

**Test.** `test_an_archive_that_is_restored_with_its_relay...` and `test_a_relay_that_has_restarted...` in `tests/real/keys`.

**Cost.** No metres. A spare robot that is off needs `retire --force`.
