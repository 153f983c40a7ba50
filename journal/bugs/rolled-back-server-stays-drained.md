# A server that went back to 0.3.0 counted as drained for good

Area: status. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A watcher said that no server was connected, while robots drove on two.

**Cause.** Such a server gives no boot, so its relay went on giving that of the drained process before it.

**Fix.** A relay gives a boot only once the link itself has stated one.

**Test.** `Departures.AServerThatGivesNoBootIsNotTakenForTheOneBefore`.

**Cost.** None.
