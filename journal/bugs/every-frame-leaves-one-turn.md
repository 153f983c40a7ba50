# With every frame sent, a full cell left one robot driving

Area: radio. Status: fixed.

**Found by** the simulator's search. With `uplink = "all"`, 1 of 16 robots had a turn, beside 23 idle slots.

**Cause.** No turn starts while a cell's real load is far over its room. But these robots send the same frames with or without a turn.

**Fix.** Such a robot's turn costs no air, and is not rationed.

**Test.** The `radios-and-places` fleets in `tests/search/saved` pass with this and the other fixes of the airtime. None was run without this fix alone.
