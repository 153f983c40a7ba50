# Enough freezes behind a held-up control thread ended the ticks

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** With that thread stopped, no command came after the 248th pause.

**Cause.** Each freeze took two places in the queue of reports, and with no room there is no tick.

**Fix.** When the queue is nearly full and the robot stands, one report stands for all further freezes, as one record
does in a disk outage. A later report gives their count.

**Test.** `TickThreadTest.AnyNumberOfFreezesEndsNoTicksWhileNobodyTakesReports`.

**Cost.** The log shows those ticks as unconfirmed rest.
