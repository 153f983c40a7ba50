# After 64 model versions, a relay wiped the counts of those that served

Area: models. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** A canary gave 27 plans, and status counted 0 to 2.

**Cause.** To make room, the relay forgot the first version by name.

**Fix.** It forgets the version that it counted longest ago.

**Test.** `Counted.TheVersionsThatServeOutlastManyOldOnes`.
