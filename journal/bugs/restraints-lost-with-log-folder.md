# A remade log folder lost the speed limit and the overrun fault

Area: logs. Status: fixed.

**Found by** a model testing the library, and one testing the logs.

**How it showed.** The log's folder was moved away under a running robot. After a clean restart, a robot limited to
0.2 m/s drove at 0.8, and so did one that was halted for overrunning.

**Cause.** Both savers compared a restraint with their memory of what they had written, and never with the disk.
Lifting a flag also removed its file without syncing the folder, so a power cut could bring the fault back.

**Fix.** The saver looks for the file of each standing restraint five times a second and at exit, and writes it again
if it has gone. A lifting syncs the folder. A file that appears by itself, as with a restored folder, is left for the
next start, since only an order lifts a restraint.

**Test.** `RestraintsTest.AreSavedAgainWhenTheirFolderIsMovedOrEmptied`,
`RestraintsTest.ThoseOfARestoredFolderAreNotLiftedWithoutAnOrder` and `Restraints.ALiftingOutlastsAPowerCut`.

**Cost.** Five wake-ups a second, each with one `stat` for each standing restraint. A kill within 0.2 s of the move
still loses them, as does moving the folder of a robot that is off: they have no other home.
