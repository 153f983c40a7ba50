# A silent site's orders left the page

Area: status. Status: fixed.

**Found by** a model using the live page in a browser.

**How it showed.** When a site's relays did not answer, its hold was no longer listed.

**Cause.** Orders came only from relays that answered in that round.

**Fix.** A watcher lists the last known orders, marked so, until a relay that has caught up answers.

**Test.** `Held.TheOrderStaysListedUntilARelayKnowsOfItsEnd`.
