# A fleet stood for two seconds when its batch size fell

Area: batches. Status: fixed.

**Found by** the search, on seed 71, once the ticks had changed.

**How it showed.** Sixteen seconds after the last fault, plans drove 50% of the ticks of seven robots on 30 slots.

**Cause.** The relay sheds frames that come at over twice a robot's booked rate. It worked that rate out from the
slots that it had booked at one batch size, and the time of a row at the present one. From five rows to one, it
allowed a call every 2.8 s.

**Fix.** A stride keeps its own period, and frames are metered by that.

**Test.** `Found.ASmallerBatchDoesNotMakeRobotsCallsSeemTooFrequent`.

**Cost.** None.
