# A listener's exit() cut short the brake of another exit()

Area: library. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** The main thread exited at 0.8 m/s. That dropped the task, whose listener exited too, and the process
ended with no brake.

**Cause.** The C library runs each exit handler once, so the second exit passed the first by.

**Fix.** While robots brake for an exit, a further handler stands ready, and holds any other exit until they have
stopped.

**Test.** `ShutdownDeathTest.AListenersExitDoesNotCutShortTheBrakeOfTheExitThatEndedItsTask`.

**Cost.** None.
