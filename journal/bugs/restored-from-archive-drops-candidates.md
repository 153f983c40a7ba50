# A folder restored from the archive listed no candidates

[retired-robot-loses-last-ticks](retired-robot-loses-last-ticks.md) tells of this too.
