# The alert for differing keyrings missed a relay with no site

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** One relay missed the keyring that named its site and revoked a key. No critical alert fired.

**Cause.** The rule compared digests by the label `site`, which comes from the keyring.

**Fix.** The rule reads the watcher's finding.

**Test.** The case "everything wrong at once" in `tests/ops/alerts_test.yml`.
