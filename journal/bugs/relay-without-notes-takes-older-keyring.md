# A relay that was restored whole took a revoked key

**Found by** a model testing the operator's tools.

**How it showed.** A relay whose folder was restored with its notes, or that could write none, started on an older
keyring and steered a revoked robot.

**Cause.** Only the relay's own disk remembered what had been withdrawn.

**Fix.** Relays seal the list of withdrawn keys with their secrets, and offer it to relays and servers. Servers carry it
on. [The options](../keyrings.md#a-relay-that-has-forgotten) say why a stolen key gains nothing by it.

**What is left.** If every relay is restored and every server has restarted too, nothing that is left knows of the
revocation. `tests/known-bugs/keys/relay-without-notes-takes-older-keyring.py` shows that. A restored relay also admits
a key until its first link to a relay or server, a second more for each packet that is lost. A revoked robot gets no
plan meanwhile unless one is, since a server tells before it lends. A restored archive hears nothing, and lets a revoked
robot add to its own folder.

**Test.** `Withdrawals.*` and `KeysInUse.RelaysThatAreAllRestoredStillRefuseARevokedRobot`.

**Cost.** Once anything is revoked, a packet a second each way on links between relays and servers. A revocation can no
longer be undone one relay at a time.
