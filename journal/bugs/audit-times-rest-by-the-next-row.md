# The audit timed a stop by the next row, and not by the wheels

Area: lab. Status: fixed.

**Found by** the search, on seeds 871069 and 871078, which the audit said broke P3 with stops of 308.6 and 300.08 ms.

**Cause.** A base that brakes by itself has a row only every 20 ms. In the first run a keeper's board was killed at 0.008 rad/s, and its wheels rested at 290 ms.
In the second, a timeout base rested at 286 ms, and the woken robot's zero came before the base's own row. The audit took each row's time for the time of rest.

**Fix.** For every base, a rest that a row only confirms is timed from the speed and the brake of the row before. A model that had written neither the blend nor the keeper made the change.

A third case had a keeper's wheels at rest before its last braking command, and then a kill. That stop is no longer timed by the next boot's first row.

In a fourth, the outside check's stalled fleet 6092, a shortened step left a keeper's commands 12 ms behind its wheels, and the board then lost power. The audit
braked from the last command and found 301.8 ms, where the wheels took about 257. It now brakes from the slower of the two.
