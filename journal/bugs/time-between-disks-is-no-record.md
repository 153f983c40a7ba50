# A boot that was lost with its disk passed for no record

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model testing the logs, with random histories.

**How it showed.** A boot was copied into the archive by hand. The robot drove once more while offline, and then its
disk was replaced or restored. `log at` said "no record" of that drive, with exit status 0.

**Cause.** The time between two boots counted as known, though only a boot that began on the other's folder shows that
none came between.

**Fix.** After a boot that no later one goes on from, the time until the next is unknown. At first a clock that was
not set stretched that over all time, as a model reviewing the fix found. Only set clocks bound it now.

**Test.** `LogAt.TheTimeBetweenADisksLastBootAndTheNextDisksFirstIsUnknown` and
`ClocksThatAreUnsetAtAChangeOfDiskPutNoOtherTimeInDoubt`.

**Cost.** A question about the time in which a board was changed exits with 1.
