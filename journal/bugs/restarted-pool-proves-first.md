# Robots stood while a restarted pool proved its sizes

Area: batches. Status: fixed.

**Found by** the search's `recovery` trial of seed 7710041.

**Cause.** A server [proves its sizes before it joins](../named-loads.md#before-joining), which takes 4 s, or up to two minutes if each size compiles.
That is free only while other servers do the work. 0.4.0 gave single calls at once.

**Fix.** A relay whose robots want plans, and which holds no slot for them, already says so: its `level_with_one_less` is negative, in 0.4.0 too. A server that
hears that joins after its current call. Its offers now name its version before it joins, so that a relay can say the same of pinned robots.

**Cost.** A fleet that starts with its servers proves sizes in service again. `scenarios/batching.toml` over 40 s on seed 21 drives 13.92 m per server-second, against 13.84.

**What failed.** That rule alone. Where one server of six came back 3 s before the rest, it ended the plea, and the fleet had plans for 30% of the time for 20 s more.
So a relay that is short of slots also sends a negative level to servers that have a model but do not serve, while half of its pool is out of use. A relay of 0.4.0 does not.

**Tests.** `ServedFleet.IsNotLeftToTheFirstServerOfARestartedPool`, `ServedFleet.RobotsWithNothingElseDoNotWaitForARestartedPoolsProofs`, and that seed in `search_test`.
