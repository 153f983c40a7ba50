# A clear freed a fault that began after the command

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** A base ran away 3 s after `clear` was given, while the office's line was down. When the line returned, that
robot drove again.

**Cause.** The first report settled which fault was meant, however late it came.

**Fix.** A relay reports how long it has known of each fault. The command clears only those that are older than itself.

**Test.** `RollCall.ClearsNoFaultThatIsLaterThanTheCommand`.

**Cost.** A robot that links only after the command began needs a second `clear`.
