# Two relays with one name hid half of the fleet

Area: status. Status: fixed.

**Found by:** a model testing the operator's tools, and a model testing status and alerts.

**How it showed:** A second relay kept the packaged name. Half of the robots stood, and status was well, even
given both addresses.

**Cause:** Status kept one state for each name. A relay took a link to its namesake for a link to itself.

**Fix:** Hellos and states carry a boot. A relay greets a link that has its own name, and closes it only if
its own boot answers. Two boots that keep being heard under one name are the fault `relay_name_doubled`,
whichever relay sees them, and status lists both relays. The robots still stand until one is renamed.

**Test:** `Cluster.TwoRelaysWithOneNameAreAFaultThatEitherKnows`,
`Poller.TellsOneRelayAtTwoAddressesFromTwoWithOneName`, `Verdict.DoubledRelayNamesAndServerKeysAreFaults`.

**Cost:** Nine bytes in a hello. Relays of 0.3.0 are told apart only if status is given both.
