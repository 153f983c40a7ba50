# Only one address of a name was ever used

Area: networks. Status: fixed.

**Found by** models testing relays and the operator's tools.

**How it showed.** Two relays under one name never found each other. A robot stayed with a name's first relay although
that refused its key, or had no servers.

**Cause.** The roster held one entry for a name, and the dialler moved to the next address only after silence.

**Fix.** The roster has an entry for each address. Two that prove to be one relay share a link. The dialler's list of
dead addresses is gone.

**Test.** `RosterWorld.EachAddressOfANameIsARelay`, `ARelayThatReachesItselfTriesTheNamesOtherAddresses`,
`TwoAddressesOfOneRelayShareOneLink`.

**Cost.** A node that is short of links looks its seeds up every 5 s.
