# Rows that the last call left in a model's buffer passed

Area: batches. Status: fixed.

**Found by** a model checking batches against their promises.

**How it showed.** A model was reloaded under the same version, and then wrote only two rows. Robots drove 19 to 33
ticks on others' plans.

**Cause.** The known row had to be of another task than the first row, and only one example was. So it stood in the same
place call after call, and its stale answer was right.

**Fix.** It must first differ from the last example in its place. To leave it a choice of another task too, the robot
whose task is rarest among the examples goes first.

**Test.** `Batches.DriveNobodyOnRowsThatAnEarlierCallLeftInTheBuffer`.

**Cost.** None.
