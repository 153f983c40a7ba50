# The header said false things while a fault began or ended

Area: status. Status: fixed.

**Found by:** a model testing the live page.

**How it showed:** A dead relay was "up" for 3 s. A relay that woke called all servers dead. Robots "took
turns on 0 servers". A slow radio was blamed on the model. A frozen watcher showed "signal timed out".

**Cause:** Each sentence stated its likeliest cause as a fact.

**Fix:** An unseen relay is said only to have been heard in the last 3 s. A relay knows of its own pause, and
for 4 s its nodes' silence is put down to that: `relays_paused`. A pool with no well server has no line. Late
plans are put down to the robot's link, camera or disk where those take the time. The page says that the
watcher does not answer.

**Test:** `Verdict.ARelaysOwnPauseIsNotBlamedOnOtherNodes`, `Departures.ARelayKnowsOfItsOwnPause`,
`Verdict.AShortVersionIsNamedAndGetsNoCountOfAllServers`, `Cluster.ASlowDiskIsNotBlamedOnTheModel`, and
`test_plots_have_a_gap_where_the_watcher_was_frozen` in a browser.

**Cost:** None.
