# A restored or swapped disk made a sound archive read as damaged and out of order

Area: logs. Status: fixed.

**Found by** a model testing the logs, and a model testing the operator's tools.

**How it showed.** After a folder was restored from an older backup, or a robot went from its own board to a spare and
back, `verify` named missing segments that were there, and exported time ran backward.

**Cause.** Boots were joined into single lines, whole lines were sorted by their last time, and gaps were judged
against the neighbour in that order.

**Fix.** Boots form a tree. Each is placed by its own time, but never before one that it names, and a gap is judged
against the boot that it names.

**Test.** `RandomLifetime.ReadsInOrderAndMissesAnySegmentButTheOldest`, over random restores and replacements.

**Cost.** Nothing measurable.
