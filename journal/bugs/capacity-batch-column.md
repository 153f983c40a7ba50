# One batch size over 64 made every batch's time pass for one frame's

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**Showed.** A sweep of sizes 1 to 128 under the heading `batch` needed 19 servers, and without its last row 1.

**Cause.** Any unusable size was taken to mean that the column numbers the batches.

**Fix.** That is believed only of a column that counts up by ones, and a remark says so. Any other is refused by line.

**Test.** `Latencies.AreNeverGuessedOrSkipped` and `SayWhatTheyLeftOut`.

**Cost.** None.
