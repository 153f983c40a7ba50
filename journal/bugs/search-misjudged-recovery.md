# The search called some recoveries slow that were not

Area: lab. Status: fixed.

- Overlapping `slow` faults multiply, and the judge allowed for one. Seed 7720216 gave calls of 29 s that could not be stopped, so no product could
  have recovered. The judge now allows for the product where work cannot be stopped, and runs long enough to see the recovery.
- One 5 s window was held against the same window with no faults. In a small fleet of unlike robots, one costly robot's turn fills a window: with no
  faults, seed 3300091 has 66, 51, 13, 35 and 66% fresh. Simply taking a longer window would have excused a slow start. So a bad window is excused
  only if the fleet has one about as bad with no faults, and its next 30 s are well.
