# A slow sync held back the brake

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** With syncs of 1 to 14 ms, 19 of 669 commands of a brake were kept for up to 27.7 ms.

**Cause.** A tick with no lease waited for a sync, in the hope of a plan.

**Fix.** No tick waits for a sync.

**Test.** `BeatTest.NoTickWaitsForASync`.

**Cost.** With the end of following the camera, 1% of the metres on `empty`, 19% on `strict-board`, 2% on `uneven` and
4% on `batching`.
