# Servers that drove nobody hid the need for replicas

Area: sites. Status: fixed.

**Found by** a model testing regions.

**How it showed.** Three servers with no model took three quarters of the slots wanted from the version that served.
Beside a fixed server that was too slow, an empty pool was not wanted at all (empty-pool-not-wanted-beside-slow-server).

**Cause.** The watcher counted the slots of every server that was heard.

**Fix.** Only servers that work draw the need, or meet it. While none works, the need stays under their versions, so
that a bad spell scales no pool to nothing.

**Test.** `Pooled.SlotsThatDriveNobodyNeitherDrawTheNeedNorMeetIt`.
