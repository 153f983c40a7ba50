# Open timelines blocked the watcher

Area: status. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** With ten pages open and a relay 60 ms away, half of the runs of status said that no relay answered.

**Cause.** The only HTTP thread asked the relays for each timeline. A relay slept on its own.

**Fix.** Such replies are made on other threads, and a robot's timeline is fetched once in a round. It comes from every relay of a
shared name.

**Test.** `HttpServer.AReplyThatWaitsHoldsUpNoOther`, and `test_timelines_that_wait_for_a_relay_hold_up_no_other_page`.
