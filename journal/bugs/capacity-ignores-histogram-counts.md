# A histogram's buckets were read as calls

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** A table `latency_ms,count` of 200 calls was read as 8, and the answer was 8 servers, where 12 are needed.

**Cause.** Every other column was ignored in silence.

**Fix.** A heading that counts or ranks rows is refused unless `--column` is given. Under any other heading, such a
column is named in a remark.

**Test.** `Latencies.AreRefusedIfTheTableHasAnotherReading`.
