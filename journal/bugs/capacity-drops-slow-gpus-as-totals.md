# Calls on a P100 were left out as percentiles

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** The four slowest of eight calls were left out, and the answer was 4 servers, where 27 are needed.

**Cause.** A label alone made a summary.

**Fix.** A summary's figure must be one that the calls above could give: their sum, their number, or no more than the
longest. Otherwise the file is refused.

**Test.** `Latencies.AreRefusedIfTheTableHasAnotherReading`.
