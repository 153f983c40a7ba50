# Relays that share one `address` never dial each other

Area: networks. Status: fixed.

**Found by** a model testing names and addresses. Two relays gave one name with two addresses as their `address`, and
each ran as a cluster of one.

**Cause.** A relay's directory first lists only itself, so it took every address of that name for its own. Other nodes
kept such guesses too, after a second relay had come to share the name.

**Fix.** A directory names an address only if nothing suggests that the host is shared. A relay whose own `address`
has several addresses dials them all. Guesses are dropped once the host proves shared.

**Test.** `RosterWorld.RelaysThatGiveOneNameAsTheirAddressFindEachOther`, `RelaysThatShareTheirAddressNeedNoSeeds`,
`RosterWorld.ANameThatASecondRelayComesToShareLeadsToBoth`.

**Cost.** Such a relay shakes hands with itself once at each of its own addresses.
