# A word that changed during an outage lifted a later order

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A remote node repeated a limit, and changed it while its link was down. A person then set a lower
one, or parked. When the link returned, the node's word won.

**Cause.** A changed word was dated by the first repeat that arrived.

**Fix.** If a publisher had repeated itself for a second, its changed word is dated by the last message that was
heard from it. That holds for 20 s of silence, or if it has been found anew.

**Test.** `RulesTest.AWordThatChangedWhileItsRepeatsWereLostLiftsNoLaterOrder`.

**Cost.** A node that sends each order for a second or more, and gives the next within 20 s, does not overrule what
another said in between. The bridge warns.
