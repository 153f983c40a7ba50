# Capacity measured a fleet's start, and sampled faults of relays wrongly

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With servers that compile, it read 69% low. A fault of one relay in four struck a sample's only
relay, with just a remark.

**Cause.** A fleet with no faults had its warm-up cut to 10 s. One relay steers any sample.

**Fix.** The warm-up is kept, up to 600 s. A fleet of over 600 with a fault of some relays is simulated whole, and one
of over 2,000 is refused.

**Test.** `Capacity.KeepsTheScenariosWarmUp` and `Sample.IsTheWholeFleetIfAFaultStrikesOnlySomeOfTheRelaysThatSteer`.

**Cost.** Those answers take longer.
