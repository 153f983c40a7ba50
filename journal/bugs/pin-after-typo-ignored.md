# After a misspelt pin, the corrected one was ignored without a word

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** A rollback never took effect.

**Cause.** The refused message's number was missing, so the next seemed to follow a loss. Nothing warned of a pin that
was passed over.

**Fix.** Refused pins and releases are counted, and the bridge warns.

**Test.** `RulesTest.AMessageThatIsRefusedIsNotTakenForLost`.

**Cost.** None.
