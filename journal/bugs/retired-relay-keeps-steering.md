# Replacing the secret handed the fleet to the stolen relay

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The secret was replaced everywhere but on one relay. 30 s after `retire`, 780 of 780 commands came
through that relay.

**Cause.** A link under an old key ended only when its own relay took the new key. So the rightful links ended, and
robots failed over to the one that never would.

**Fix.** Once any relay takes the new key, the node's old-key links end within 10 s. A link whose renewal has failed
for 2 s no longer counts toward those that the roster wants, so a node whose every link is stolen looks further. A
deadline from the install alone was rejected: it strands nodes whose relays have yet to get the new secret.

**Test.** `Keys.ALinkUnderAnOldKeyEndsOnceAnotherRelayTakesTheNewOne`,
`Roster.LooksBeyondARelayThatHasNotTakenTheNewKey`.

**Cost.** A rightful relay that missed `rotate` loses its nodes too, as they get their new keys.
