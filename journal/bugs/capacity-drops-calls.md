# `leash capacity` left failed and slow calls out in silence

Area: lab. Status: fixed.

**Found by** a model testing status, metrics and capacity.

**Showed.** Four files of 60 calls were each read as 30, with no remark: one began with `timeout`, one had `""` cells,
one had `#N/A`, and one had rows named `P100`.

**Cause.** Each looked like something that is skipped: a heading, an empty line, a comment and a percentile.

**Fix.** The first three are refused by line. A row is a summary only at its table's end, or if it is the sum of those
above it. A remark counts the rows that were left out, and names a heading that might be a call.

**Test.** `Latencies.AreNeverGuessedOrSkipped`, `KeepCallsWhoseLabelsReadLikeTotals` and `SayWhatTheyLeftOut`.

**Cost.** A comment inside the table needs a space after its `#`.

**Found again** by a model testing that fix: a run of `P100` rows that ended the file was still left out, with a remark. A
label that comes three times in such a run is now a call's.
