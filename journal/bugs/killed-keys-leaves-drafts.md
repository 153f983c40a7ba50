# A killed `leash keys` left drafts that hold secrets

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** By reading: a signal between a draft's creation and its rename left a copy of the keyring or key,
with mode 0600, for good.

**Cause.** Drafts had random names that nothing could tell from a user's files.

**Fix.** Signals wait while drafts exist. Drafts end in `.draft-XXXXXX`, and the next command deletes the keyring's,
and those of the keys that it issues. Only SIGKILL or a power cut leaves one until then.

**Test.** `KeysCommand.DeletesTheDraftsThatAKilledOneLeft`.

**Cost.** None.
