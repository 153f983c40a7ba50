# Robots stood while a restarted pool proved its sizes

Area: batches. Status: fixed.

**Found by** the search's `recovery` trial of seed 7710041.

**Cause.** A server [proves its sizes before it joins](../named-loads.md#before-joining), which takes 4 s, or up to two minutes if each size compiles.
That is free only while other servers do the work. 0.4.0 gave single calls at once.

**Fix.** A relay whose robots want plans, and which holds no slot for them, already says so: its `level_with_one_less` is negative, in 0.4.0 too. A server that
hears that joins after its current call. Its offers now name its version before it joins, so that a relay can say the same of pinned robots.

**Cost.** A fleet that starts with its servers proves sizes in service again. `scenarios/batching.toml` over 40 s on seed 21 drives 13.92 m per server-second, against 13.84.

**Limit.** One slot counts as something. While a relay keeps a few slots, restarted servers prove their sizes first, however short the pool is.

**Tests.** `ServedFleet.RobotsWithNothingElseDoNotWaitForARestartedPoolsProofs`, and that seed in `search_test`.
