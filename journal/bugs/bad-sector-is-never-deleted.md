# A segment with a bad sector was never deleted

Area: logs. Status: fixed.

**Found by** a model reading the code.

**How it showed.** All later segments then stayed too, until the disk was nearly full.

**Cause.** The robot kept the segment in case the sector could be read, with no end to that hope.

**Fix.** It tries for a day of running beyond `keep_days`. It then deletes the segment, once the archive has confirmed the checksum of all
that can be read.

**Test.** `Archiving.GivesUpABadSectorADayAfterItsSegmentsTime`.

**Cost.** An archive that had the segment whole gets a second copy, with zeros for that sector.
