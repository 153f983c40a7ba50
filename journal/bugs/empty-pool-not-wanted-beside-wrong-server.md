# An empty pool was not wanted while the only server failed every frame

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**How it showed.** The only server answered each frame with status 500. The robot stood, and `leash_fleet_elastic_slots_wanted` stayed at 0.

**Cause.** Only a second server can show whether the server or the robot is at fault. So the first still counted as working, and no second was started.

**Fix.** While no robot of a relay can be served, none of its servers stands in for a replica. A lone robot whose own task fails thus asks for one replica.

**Test.** `test_nor_does_an_own_server_that_fails_every_robot`.
