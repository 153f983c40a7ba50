# A server that drained while a relay was paused was called dead

Area: status. Status: fixed.

**Found by:** a model testing the fixes to status.

**How it showed:** The standby relay was paused for 3 s, and a server drained meanwhile. Status then gave a
lasting fault.

**Cause:** The woken relay dated the server's queued offers as new. Its account, which lacked the drain, was
the later one.

**Fix:** A drain that any relay heard holds for that boot of the server. A server of 0.3.0 names no boot, so
it can still be called dead in this way.

**Test:** `Verdict.ADrainThatOneRelayMissedHoldsForThatBoot`.

**Cost:** None.
