# The alert for a missed revocation ended when the other relay died

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** All robots moved to the relay with the old keyring, and the finding ended.

**Cause.** Only relays that answered were compared.

**Fix.** A watcher keeps the difference until the survivors load another keyring, or the dead relay is removed. Digests have no
order, so it also does so if the dead relay had the older keyring.

**Test.** `Absence.KeyringsDifferUntilTheSurvivorLoadsAnother`, and the test after it.
