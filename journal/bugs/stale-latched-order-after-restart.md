# At a restart, an old latched message overrode a newer order

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A latched "no limit" lifted a person's later limit. Holds, instructions and model pins came back
in the same way.

**Cause.** History was obeyed in the order of discovery, as though just sent.

**Fix.** Each publisher's last word is saved, and only a changed word is an order. History lifts only its own
publisher's word. A latched instruction resumes only if it was the last, and a latched pin that was rolled back
brings back the pin that replaced it.

**Test.** `RulesTest.NoRepeatOrOldMessageLiftsAnothersLimit`,
`ALatchedInstructionResumesAfterARestartUnlessAnotherFollowedIt`, `APinThatWasRolledBackStaysSo`,
`RandomHistories.OnlyAFreshOrderLiftsALimit`.

**Cost.** A node that only repeats its word no longer lifts another's hold or limit. The note costs two syncs at
each change; for a limit that keeps changing, once in 5 s.
