# Decimal commas were taken for two columns

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** A file of `330,5 ms` with no heading was refused with advice that gave 5 ms for each call.

**Cause.** `1,350` may be a call's number and its time, so the file has two readings. The refusal named only one.

**Fix.** The refusal names both, and says that a heading settles it.

**Test.** `Latencies.AreRefusedIfTheTableHasAnotherReading`.
