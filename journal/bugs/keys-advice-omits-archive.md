# `leash keys` told the operator to update relays only

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** An operator did what `revoke` printed, and the archive went on taking the revoked key's segments.

**Cause.** The messages were older than the archive.

**Fix.** They name it, as do the keyring's header and the manual.

**Test.** `KeysCommand.ARestoredKeyringRevokesKeysThatItNeverKnew`.

**Cost.** None.
