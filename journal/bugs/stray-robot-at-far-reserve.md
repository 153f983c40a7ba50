# A robot that reached only a fifth relay stood for good

Area: relay choice. Status: fixed.

**Found by** a model testing relays and failover.

**Cause.** Servers link to the first four relays, and a few robots did not change a reserve's place.

**Fix.** A reserve that has any robot comes next after the standby.

**Test.** `Placement.ARobotThatReachesOnlyAFifthRelayDrives`.

**On a larger site** the four places are taken by relays that steer. There the directory marks a reserve that has robots, and
a server ranks it as a cell, but links to it besides its four: `Cells.ARobotThatReachesOnlyAReserveBesideFourCellsDrives`. If all servers linked to
it, it would hear far more slots than any cell, and those would seem poorly served.

**Cost.** One more link on some servers for each such reserve, up to eight. Servers of 0.3.0 ignore the mark.
