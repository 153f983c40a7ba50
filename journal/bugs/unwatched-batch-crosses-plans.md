# Batches with no known row gave robots each other's plans

Area: batches. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model began to reverse its rows under the same load id. Up to 8 robots of 8
turned the wrong way, for 2 to 3 s.

**Cause.** After a named load's first 32 batches, only one in 16 had a known row.

**Fix.** Every batch has one, with no switch. [Checked batches](../checked-batches.md) has the cost.

**Test.** `Batches.OfANamedLoadAllHaveAKnownRow`,
`Batches.OfAModelWithFewPlansShowAFalseNameAtOnce`,
`Loads.AReplicaThatChangesUnderItsNameDrivesNobodyWrong`.
