# A disk that hung gave no finding

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** No order could be confirmed, and status said WELL.

**Cause.** A relay knew of trouble only when a write returned.

**Fix.** A write that is open for 3 s is trouble.

**Test.** `RollCall.ShowsADiskThatHangs`.
