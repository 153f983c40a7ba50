# A boot that a restore cut short read as a power cut

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model testing the logs, and one attacking the first fix.

**How it showed.** A backup was restored, and the robot started on it. `log at` said that it had been killed when the
backup was taken, or had been off, though it had driven on.

**Cause.** The next boot closed whatever it found. The copy's bytes are those of a power cut.

**Fix.** Each recap holds its own file's time of birth, which no copy keeps. The next boot compares, and notes that it
began on a copy. A question about the time between then gets "unknown" and exit 1, unless the true successor is there.
`verify`, the audit and a whole export note it. The first fix called it damage and dropped the candidates, which was
false for a folder that had only been moved, and it overlooked backups of a stopped robot.

A backup of 0.3.0 notes no birth, so there the file counts as a copy if it was born after its own last record.

**What is left.** A disk image, a file written over in place together with the mark, and a file system with no times of
birth restore the very state that a power cut leaves. Nothing on the robot can tell them apart. An archive that has the
boot's later segments can.

**Test.** The `CopiedLog` tests.

**Cost.** After a folder is moved to a new disk, the time until its next start is unknown. Ten bytes in each recap.
