# An unwritable log folder did not make the constructor throw

Area: logs. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** The robot started, took tasks, and then halted for its disk.

**Cause.** Taking the folder only opened it for reading.

**Fix.** `make_disk` checks that it may write there, and names the mend.

**Test.** `RealDisk.IsNotMadeOfAFolderThatMayNotBeWritten`.

**Cost.** A robot whose disk is read-only at its start exits, where it used to show as halted.
