# A moved log was called a full disk

Area: status. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** With 135 GB free, a parked robot's disk was called full until its next write.

**Cause.** A failure to measure the disk counted as no room.

**Fix.** The last figure stays. A disk that has failed shows at the next write.

**Test.** `LogLoop.ADiskThatCannotBeMeasuredIsNotCalledFull`.
