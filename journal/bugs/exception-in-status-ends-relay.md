# An exception in a status page would end the relay

Area: status. Status: fixed.

**Found by:** a model reading the code.

**How it showed:** One such exception, after a long pause, had aborted a relay. Any other would have too.

**Cause:** Nothing caught exceptions on the HTTP thread or the sampling thread.

**Fix:** A request that throws gets status 500. A sample that throws is dropped, and is never served in part.

**Test:** `Http.AHandlersExceptionEndsOnlyItsRequest`. The sampler's guard has no test, since no input is
known that makes it throw.

**Cost:** None.
