# On a sound disk, a busy log dropped holds and speed limits

Area: logs. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A standing robot whose software changed its limit at 50 Hz logged 452 of 500 limits, and 18 of 20
holds.

**Cause.** Such records wait up to 5 s for a batch, and 256 waiting records were taken for a disk outage.

**Fix.** A batch starts once 128 are waiting, and records are thinned only while a write has failed or has taken over
100 ms.

**Test.** `Notes.AreAllKeptOnASoundDiskHoweverManyCome`.

**Cost.** One more sync for each 128 such records, on a robot that writes nothing else.
