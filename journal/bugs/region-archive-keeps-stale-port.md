# A region's archive never left its first port

Area: logs. Status: fixed.

**Found by** a model testing keys and regions.

**Showed.** Behind a stale address translation it reached no relay, and took no logs.

**Cause.** It opened a plain socket, where other nodes open one that can move.

**Fix.** It calls `open_outlets` too.

**Test.** `test_a_regions_archive_leaves_a_port_that_gets_no_answer`.
