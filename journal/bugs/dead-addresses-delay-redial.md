# Addresses of long-gone relays crowded out the live one

Area: networks. Status: fixed.

**Found by** a model testing relays and failover.

**How it showed.** After 40 replacements of a spare, a restart of the steering relay cost 7.5 to 12.7 s. It now costs
1.1 to 1.2.

**Cause.** A node short of links dialled every address that it had ever heard of, longest rested first, until its
links were full.

**Fix.** Addresses that are neither seeds nor listed get two dials at a time, and do not count as hope of a link. None
is forgotten, since a partition also takes relays off the list.

**Test.** `RosterWorld.RelaysLongGoneDoNotDelayTheLiveOne`.

**Cost.** If only an unlisted relay lives, it is found at two addresses in 1.5 s, not five.
