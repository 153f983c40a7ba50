# A word that changed during an outage lifted a later order

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A remote node repeated a limit, and changed it while its link was down. A person then set a lower
one, or parked. When the link returned, the node's word won.

**Cause.** A changed word was dated by the first repeat that arrived.

**Fix.** Where DDS's message numbers show a loss, a changed word is dated by the last message that was heard from
its publisher.

**Test.** `RulesTest.AWordThatChangedWhileItsRepeatsWereLostLiftsNoLaterOrder`.

**Cost.** Such a word does not overrule what another said in between. The bridge warns.
