# `lift` and `list` believed the first relay to answer

Area: orders. Status: fixed.

**Found by** a model checking a record of orders.

**How it showed.** `lift` said that no relay knew a hold, 20 ms before two that had it answered.

**Cause.** A reading waited only for relays that the first one heard.

**Fix.** While a member is unheard, a reading waits 1.5 s for each silent address. `lift` calls an id unknown only if every member
has been heard.

**Test.** `RollCall.ReadsASlowerRelayThatTheFirstDoesNotHear`.

**Cost.** `list` and `model` take 1.5 s longer while a relay is dead.
