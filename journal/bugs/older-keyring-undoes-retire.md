# An older keyring undid `retire`

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The copy from just before `retire` readmitted a retired key, also across a restart. The set-up
backup locked every rightful node out.

**Cause.** The notes held only revoked generations. A keyring with no secret in common passed for another cluster's,
and could overwrite them.

**Fix.** The notes now hold the live secrets in order, and the retired ones. A keyring may only add secrets at the end
and drop them from the start. `retire` leaves an entry for each secret, shaped like a revoked node, so a relay that
missed `rotate` still knows the keyring for its own. Refusing every keyring with no secret in common would trap such a
relay on the stolen secret. Another cluster's keyring moves the notes aside. Neither file gains a key, so older
releases read both.

**Test.** `OlderCopies.*` gives a reader every pair of nine keyrings.

**Cost.** Every reader now writes notes, and warns if it cannot. An older release's `list` shows a row for each
retired secret.
