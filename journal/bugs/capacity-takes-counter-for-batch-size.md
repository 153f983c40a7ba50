# A column that numbered the calls gave batch sizes

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** Fifty calls of 204 ms, numbered under `batch`, made batches of 50 look free. The answer was 2 servers, where
7 are needed.

**Cause.** A column that only counts up was doubted only past 64.

**Fix.** Such a column gives sizes only if its heading says so, or if each size's median is above the last. Otherwise
the file is refused.

**Test.** `Latencies.AreRefusedIfTheTableHasAnotherReading`.
