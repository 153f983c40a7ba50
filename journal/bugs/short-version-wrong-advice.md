# The pool's line gave a wrong count when one version was short

Area: status. Status: fixed.

**Found by:** a model testing the live page.

**How it showed:** It asked for 62 servers. 38 would have done if the new ones had the short version, and 62
of the other gave no gain.

**Cause:** The estimate takes every server to suit every robot.

**Fix:** If the pool has several versions and pinned robots wait for turns, the line names their versions and
gives no count. A count for each version would need the relay to share out its slots by version in hindsight,
which it does not record.

**Test:** `Verdict.AShortVersionIsNamedAndGetsNoCountOfAllServers`.

**Cost:** Such a fleet gets no `servers_wanted`.
