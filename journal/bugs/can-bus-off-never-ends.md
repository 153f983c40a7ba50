# The console did not name the mend for a CAN interface that is bus-off

Area: bases. Status: fixed.

**Found by** a model that read Linux's manual of CAN.

**Cause.** Linux leaves bus-off only if `restart-ms` is set, and only root may set that. The console named power and cables.

**Fix.** A silent keeper's message names that setting on CAN.

**Test.** `KeeperOnCan.ItsSilenceNamesTheMendForBusOff`. No CAN device was tried.
