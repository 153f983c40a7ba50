# Useless servers made a short pool ride smoothly

Area: relay. Status: fixed.

**Found by** `tools/checks/search`. Five more servers of 1471 ms left a fleet 75.5% of its metres, and nine of 1020 ms left another 88.8%.

**Cause.** A tier's load was the robots for each slot of the whole pool, even of tiers too slow for any robot. `ride = "auto"` then took the pool
for ample, and booked a smooth ride that the useful slots could not carry.

**Fix.** The load leaves out tiers on which none of the robots could be in time. Batch sizes are chosen from the same load.

**Test.** `leash sim --replay 4 --property useless-servers`, and seed 9. The search runs both.
