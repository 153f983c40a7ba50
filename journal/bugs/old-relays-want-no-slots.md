# Busy relays of 0.4.0 were said to want no slots

Area: status. Status: fixed.

**Found by** a model testing keys and regions.

**How it showed.** `leash_fleet_slots_wanted` was 0 while robots took turns.

**Cause.** A relay that told no demand counted as having none.

**Fix.** The figure is absent while a running relay is out of sight, or has robots that want to move and tells no demand.

**Test.** `Absence.DemandIsNotKnownUnlessEveryRelayTellsItsOwn`.
