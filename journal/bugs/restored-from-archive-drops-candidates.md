# A folder restored from the archive listed no candidates

Area: logs. Status: fixed.

[retired-robot-loses-last-ticks](retired-robot-loses-last-ticks.md) tells of this too.
