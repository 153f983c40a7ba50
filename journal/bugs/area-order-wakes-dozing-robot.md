# An order for an area crashed the simulator

Area: lab. Status: fixed.

**Found by** the simulator's search, in fleet 144 of `orders` without its faults.

**Cause.** A simulated robot at rest runs its timers in batches, which asserts that they change nothing. But a frame brings a position, which an area's order acts on.

**Fix.** No robot dozes in a scenario that has such an order.

**Test.** `tests/search/saved/orders-144.toml`.
