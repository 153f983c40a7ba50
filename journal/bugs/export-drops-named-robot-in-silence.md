# An export dropped a robot that had only clips

Area: logs. Status: fixed.

**Found by** a model testing the logs. Beside another robot, none of its 12 frames was exported, and the status was 0.

**Cause.** Folders with no segment were removed from the list.

**Fix.** Such a folder is a log. An empty folder is named, and its time is not known.

**Test.** `Folders.AnExportNamesOneWithOnlyClipsOrWithNothing`.
