# A robot that reached only a fifth relay stood for good

**Found by** a model testing relays and failover.

**Cause.** Servers link to the first four relays, and a few robots did not change a reserve's place.

**Fix.** A reserve that has any robot comes next after the standby.

**Test.** `Placement.ARobotThatReachesOnlyAFifthRelayDrives`.

**Still open.** Where three or more relays steer, the four places may be taken. Such a robot then stands until it
reaches one of them, or strays are 2% of a cell.
