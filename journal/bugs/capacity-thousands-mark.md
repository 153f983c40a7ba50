# `leash capacity` read 1.250 ms as 1.25 ms

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**Showed.** In a semicolon file with thousands marks, the 20 slowest of 60 calls became the fastest. It said 1 server
where 4 are needed.

**Cause.** A mark was doubted only beside the other kind of mark, and whole numbers have none.

**Fix.** If every marked number could have a thousands mark, and there are whole numbers too or a time would be under 10
ms, the file is refused by line.

**Test.** `Latencies.AreNeverGuessedOrSkipped`.

**Cost.** None.
