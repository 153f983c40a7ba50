# A log that was copied into a new archive folder read as damaged

Area: logs. Status: fixed.

**Found by** a model testing the logs, with random histories.

**How it showed.** Once the robot's new disk had sent a segment, `verify` said that the old one had written on, and its
last candidates were gone.

**Cause.** A folder's first manifest takes in what is there, and a listed segment was taken to have been sealed.

**Fix.** Such a line is marked as found, until the robot sends that segment itself.

**Test.** `ReplacedDisk.AKilledBootThatWasCopiedInBeforeAnyManifestLacksNothing`.

**Cost.** One more column, which older releases ignore.
