# Under a false load name, up to 45 batches drove wrong, not 15

Area: batches. Status: fixed.

A model that [names its loads](../named-loads.md) has a known row in one batch of 16. That should end the harm of a false name within 15 batches.
With a model that began to reverse its rows, over 40 seeds, it did not in two cases.

| case | most wrong batches | cause | fix |
| --- | --- | --- | --- |
| A model with two plans | 45 | The known row got another row's answer, which was the same as its own, and that counted as a pass | The batch is withheld, and each next one has a known row until one shows the order |
| Four replicas, called at random | 19 | The row went only into calls that were likely to reach the replica that was due | For 64 replies after a call has missed its likely replica, every batch has the row while any replica is due |

A load that answers again after it was taken to be gone is also watched anew, since no known row was aimed at it meanwhile.

**What failed.** A known row whenever any replica is due, also where calls go by turns. A full batch then runs as a batch and a single call, so with an even number
of replicas the same ones got every single call, and stayed due for good. That cost a third of the rows.

**Cost.** None on `scenarios/batching.toml`, or by turns. Called at random, 2, 4 and 8 replicas answer 1%, 2% and 10% fewer rows.

**Tests.** `Batches.OfAModelWithFewPlansShowAFalseNameAtOnce` and `Loads.AReplicaThatChangesUnderItsNameDrivesNobodyWrong`.
