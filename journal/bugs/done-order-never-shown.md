# The order of `done` was shown at only one place of a batch

Area: batches. Status: fixed.

**Found by** a model attacking these fixes. A model that swapped the `done` of two rows passed its retest, and ended
seven other robots' tasks.

**Cause.** Places were told apart by their plans alone, and one example with `done` tests one place.

**Fix.** Each named value that varies must tell every two places apart too. Where the ordinary trials have not, two
examples fill the batch, by one bit of each place's number after another. When a value first varies, only the largest
size is tested so.

**Test.** `Batches.ShowTheOrderOfDoneBetweenEveryTwoPlaces`.

**Cost.** Up to four more trials in a round of 16 rows, for each such value.
