# Behind a bridged broker, retained messages ended a pause and drove a cancelled order

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** After its computer's restart, the robot drove 3.1 m.

**Cause.** A broker clears the retained flag on what it passes on, and a restart forgot which messages had come.

**Fix.** The robot saves a hash and the timestamp of each topic's last 32 messages, obeyed or not. It refuses those, and any that
is dated before them all. No clock of the robot's is compared. Saved ids would refuse a fleet manager whose count restarts, and
2,000 of them would wear the card. MQTT 5 does not help behind a bridge that clears the flag. A retained message that the robot
has never heard is [another bug](unheard-retained-order-drives.md).

**Test.** `Vehicle.NoOldMessageFreesARestartedRobot`.

**Cost.** Six syncs in 5 s while messages keep coming, and as many for each pause or cancellation.
