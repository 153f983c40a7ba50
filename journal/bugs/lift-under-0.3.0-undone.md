# A restraint that was lifted under 0.3.0 came back at the next upgrade

Area: orders. Status: fixed.

**Found by** a model attacking the second copy of restraints.

**How it showed.** A robot went back to 0.3.0, had its limit of zero lifted, and drove. Upgraded again, it stood.

**Cause.** 0.3.0 lifts a restraint only in the log's folder, and the robot inherits whatever either folder holds.

**Fix.** The second copy is passed over if the log's newest boot is of an older release, and both folders hold the same
`restraints.id`. Each boot writes a new id, so a restored backup of such a boot lifts nothing. Trusting the log's folder
whenever it looked untouched would have let a clean-up of old files lift a stop.

**Test.** `RestraintsTest.WhatAnOlderReleaseLiftsStaysLiftedButItsBackupLiftsNothing`.

**Cost.** A small file in each folder, written once a boot by a robot that has had a restraint.
