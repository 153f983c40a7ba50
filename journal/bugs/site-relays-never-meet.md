# A site's relays never met, and the region's status did not say so

Area: sites. Status: fixed.

**Found by** a model that followed the guides for two sites, from the packages. Each site's keyring named two relays, but the guide's config
for a relay had no `relays`. The pool linked to one relay at each site, and the other stayed closed, so no site had a standby. The region's
status counted "1 relay", with no warning.

**Cause.** Shared servers, operators and the archive took a site's relays from its keyring. Relays took them only from their own config.

**Fix.** A relay with no `relays` starts from the keyring's list. A step in the guide would have done too, but leaves two lists to keep alike.

Status still said `WELL` if the second relay had never started, or had been dead for ten minutes. It knew only of relays that had lately been heard,
while `leash order` refused to confirm anything at such a site. Each relay now reports the addresses that it was given and at which no relay
is heard, and status warns of `relay_down`. The price is that a retired relay must be taken off the list, as orders already required.

**Test.** `test_a_sites_relays_find_and_miss_each_other_by_its_keyring`.

## A running relay was missed

The new warning at once showed an older bug. One relay listed `localhost:7301`, and a relay that started later gave `127.0.0.1:7301` as its
`address`. An address is dialled under only one spelling, so the listed one never counted as answered, and `leash order --wait` always exited
with 4. A handshake at an address now answers for each spelling of it.

**Test.** `RosterWorld.ASeedIsFoundThoughItsRelaySpellsItsAddressOtherwise`.
