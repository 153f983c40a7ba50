# One bad sector hid the rest of its segment

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** With one sector unreadable, an export had 135 of 1,023 driven ticks, and `log copy` saved none. The
archive got none either.

**Cause.** Readers, the copy and the checksum all gave up on a file at its first error.

**Fix.** They all read through `log::salvage`, which reads again by sector and gives zeros for a bad one. Bad sectors at
the end of a file stay an error, since zeros there would pass for a torn tail. The robot keeps a salvaged segment, since
the error may pass.

**Test.** `Damaged.ByABadSectorNoMoreThanByItsZeros`, `Archiving.SendsAllButABadSectorAndKeepsThatSegment`.
