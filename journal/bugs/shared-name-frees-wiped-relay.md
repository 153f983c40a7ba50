# Relays were counted by their addresses

Area: orders. Status: fixed.

**Found by** a model testing orders, and one testing the operator's tools.

**How it showed.** Where one DNS name stood for the running relays, a wiped relay took itself to be alone, and steered a robot 3.6
m through a confirmed hold. A name's second, silent address stood for a relay that never came, so no robot drove
(second-address-strands-site). So did a keyring's address that only outsiders reach (keyrings-outer-address-fails-orders).

**Cause.** Each address that a name had today was a member. That is too few when a name server drops dead relays, and too many
when a relay has two addresses.

**Fix.** A member is known by its name, and an entry of `relays` stands for one relay at least. An entry that leads to the relay
itself proves no other, so such a site confirms no order until its configs list each relay. Nor does a lone relay whose `relays`
has a name that could stand for more. A keyring whose several addresses lead nowhere tells only how many relays there are.

**Test.** `Quorum.ConfirmsNothingWhereOnlyANameServerCountsTheRelays`, `CountsNoSecondAddressOfAName` and
`WaitsForAKeyringsOnlyAddress`.

**Cost.** A lone relay with an address that does not answer waits 3 s at each start. A lone relay behind a router still waits
for its keyring's outer address, until its config has `relays = []`. Letting it steer was tried, and undone: a new second relay has the
same files, and steered through the first one's holds while that one was down.
