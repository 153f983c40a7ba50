# Readers ignored the good copy that the archive had confirmed

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** With a damaged file and a good one of the same segment, an export gave 191 of 311 commands. With a
whole file and a shorter one, `log at` denied a drive that the whole one held.

**Cause.** Each file was taken for a segment of its own. The first one's hole made the second one's records look like
repeats, and a boot's end was read from whichever sorted last.

**Fix.** A segment is all the files of one boot and number. The reader walks them together, and takes each batch from
any that has it intact. Damage is reported only where none has.

**Test.** `Damaged.NotWhileAnyCopyHasEachBatch` and `LogAt.AShorterCopyHidesNothing`.

**Cost.** Nothing measurable.
