# The network's latency sized the pool

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** Beside `inference_ms`, the column `network_latency_ms` was taken for the model's time. The answer was 1
server, where 12 are needed.

**Cause.** Tests for the column were tried in turn, so one kind of heading beat another.

**Fix.** One test finds every column that may hold times. If there are two, the user must name one. A remark names the
column that was used, and the columns of numbers that were not.

**Test.** `Latencies.AreRefusedIfTheTableHasAnotherReading` and `Latencies.NameTheColumnsOfNumbersThatTheyDidNotUse`.
