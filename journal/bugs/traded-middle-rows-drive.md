# Middle rows that begin to trade places drive the wrong robots

Area: batches. Status: open.

**Found by** a model testing models and batches.

**How it showed.** A model began to swap its second and third rows within one load. Up to 7 robots
of 8 turned the wrong way, for all 10 s that were watched.

**Cause.** The known row tests only its own place, and two traded plans are a reply that a sound
model could give.

**Fix.** Only in part. A load's first 32 batches are checked in every row, and a trial of every
place falls due after each 64. [Checked batches](../checked-batches.md) has the attempt to close the
rest, which halved the metres.

**Test.** `Loads.MiddleRowsThatBeginToTradeWithinALoadAreCaughtWithin64Batches`,
`Batches.HoldEachFrameTwiceAtFirstAndSoShowAFlawThatNoTrialMeets`.
