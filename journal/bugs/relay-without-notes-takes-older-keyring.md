# A relay that was restored whole took a revoked key

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools. Another, attacking the fix, found that a relay did not pass on what
it had heard, that a long list took 9 s to come, and that a retirement by 0.3.0 was not told.

**How it showed.** A relay whose folder was restored with its notes, or that could write none, started on an older
keyring and steered a revoked robot.

**Cause.** Only the relay's own disk remembered what had been withdrawn.

**Fix.** Relays seal the list of withdrawn keys with their secrets, and offer it, or a later one that they have heard,
to relays and servers. Servers carry it on, and send a long one 32 pieces at a time. [The
options](../keyrings.md#a-relay-that-has-forgotten) say why a stolen key gains nothing by it.

A server forgot the list when it restarted, so a power cut and a restore of the relays gave the key back. It now keeps
any list that revokes a key in `KEY.withdrawn`.

A restored relay still admitted a key until the list had come, which on a lossy link could be for good. A restored archive heard
nothing, and let a revoked robot add to its own folder. Now [both wait for the list](../keys-fail-closed.md).

**What is left.** If every relay and every server is restored, no fix exists: all are as they were on a day when the
key was good. That is one of the promises' assumptions.

**Test.** `tests/real/keys/test_restores.py`, `Vouching.*`, `Withdrawals.*`, `WithdrawalNote.*`, `KeysInUse.RelaysThatAreAllRestoredStillRefuseARevokedRobot` and
`AServerThatHasRestartedStillTellsRestoredRelays`.

**Cost.** A small packet a second each way on links between relays and servers. A revocation can no longer be undone one
relay at a time, nor without deleting the servers' notes.
