# A clock that was set forward while the bridge was down aged a saved hold

Area: logs. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** A console that was out of reach had begun to repeat false before the hold. After the restart it
lifted it: 4.6 m.

**Cause.** A saved time was by the wall clock alone.

**Fix.** The note names its boot and the wall clock's lead, so the time by the boot's own clock is known too. The later
of the two counts. After a reboot, the boot's start stands in for it.

**Test.** `RulesTest.NoSettingOfTheWallClockMakesWhatWasSavedSeemOlder`.

**Cost.** An order that another computer gave while the robot was off undoes nobody else's.
