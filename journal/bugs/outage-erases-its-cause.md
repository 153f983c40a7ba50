# A long disk outage erased its own cause

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** With the disk full and 256 records waiting, a local stop nine seconds later was blamed for the
stop, and the log never named the disk.

**Cause.** A crowded feed dropped the oldest record of a kind, which is the one that explains a stop, and left no
mark.

**Fix.** It keeps the first of each kind and the last. The last says from which tick others were left out, and `log
at` says that it does not know that state there.

**Test.** `At.KeepsTheCauseOfALongOutageAndSaysWhatWasLeftOut`.

**Cost.** Nothing measurable.
