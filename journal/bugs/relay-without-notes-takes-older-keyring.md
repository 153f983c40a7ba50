# A relay that was restored whole took a revoked key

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

**What is left.** If every relay and every server is restored, no fix exists: all are as they were on a day when the
key was good. `tests/known-bugs/keys/relay-without-notes-takes-older-keyring.py` shows that. A restored relay also admits
a key until the list has come, which with a long list on a slow or lossy link can be time for a plan. Holding a server's
offers back until then could leave a relay with no servers for good, as they give up on a silent link. A restored
archive hears nothing, and lets a revoked robot add to its own folder:
`tests/known-bugs/watch/restored-archive-takes-revoked-key.py`. It knows only its own disk and the robots that call it,
and a thief can call first. To ask a relay it would need addresses that its config does not have.

**Test.** `Withdrawals.*`, `WithdrawalNote.*`, `KeysInUse.RelaysThatAreAllRestoredStillRefuseARevokedRobot` and
`AServerThatHasRestartedStillTellsRestoredRelays`.

**Cost.** A small packet a second each way on links between relays and servers. A revocation can no longer be undone one
relay at a time, nor without deleting the servers' notes.
