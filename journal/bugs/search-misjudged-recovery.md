# The search called some recoveries slow that were not

Area: lab. Status: fixed.

- Overlapping `slow` faults multiply, and the judge allowed for one. Seed 7720216 gave calls of 29 s that could not be stopped, so no product could
  have recovered. The judge now allows for the product until the work can next be stopped, and runs long enough to see the recovery.

Not changed: one 5 s window is held against the same window with no faults. In a small fleet of unlike robots, one costly robot's turn may fill a
window, as seems to happen on seeds 3300091 and 7710419. A longer window would excuse a slow start too. We tried excusing a bad window only if the
fleet has one about as bad in 30 s with no faults. That cleared neither seed, so it was taken out.
