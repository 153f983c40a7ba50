# A revocation during a rotation was lost once the list of hubs had changed

Area: keys. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** An estate had changed its list of hubs once. The operator ran `rotate`, copied the file to the hubs, revoked a robot ("2 of 2 hubs have saved"), and then restarted the hubs. The robot drove 7.3 m on its spare key.
With a list of hubs that had never changed, it was refused.

**Cause.** The master's list of withdrawn keys lacks the hubs' own entry for [earlier voters](hubs-on-an-old-list-of-voters.md), so each hub merged the two and sealed the result itself. A hub that had yet to load the new secret could seal only
with the old one, and a seal counts only against keys of its own secret. A master that had been restored from a backup took the same path.

**Fix.** A hub that seals a list anew encloses the master's list, if that has a seal which the hub cannot make. The enclosed list is checked by its own seals, so the thief of the old secret gains nothing.
Letting an old seal count against the next secret was simpler, but would let that thief revoke every robot for good.

The same entry made a zone's archive warn that its keyring was out of date. Only hubs now take it as news. An archive of 0.5.0 still warns once at each start.

**Test.** `AHubWithEntriesOfItsOwnKeepsARevocationForTheSecretThatItHasYetToLoad` and `AChangeOfVotersIsNewsOnlyToAHub`, in tests/keys/estate_test.cpp.
