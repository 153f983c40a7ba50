# A boot that a restore cut short read as a power cut

**Found by** a model testing the logs.

**How it showed.** A backup taken in mid-boot was restored, and the robot started on it. `log at` said that it was
killed or lost power when the backup was taken, and listed candidates, though it had driven on.

**Cause.** The next boot closed whatever it found. The copy's bytes are those of a power cut.

**Fix.** Each recap holds its own file's time of birth, which no copy keeps. The next boot compares, and notes that it
began on a copy. Readers then give no candidates, say that the rest is not here, and exit with 1, unless the boot ended
cleanly or its true successor is there.

**What is left.** A disk image, a file written over in place together with the mark, and a file system with no times of
birth restore the very state that a power cut leaves. Nothing on the robot can tell them apart. An archive that has the
boot's later segments can.

**Test.** `LogAt.ABootThatARestoreCutShortIsNotTakenForAPowerCut`.

**Cost.** A folder that is copied to a new disk after a true power cut, and then started on, reads as unknown there. Ten
bytes in each recap.
