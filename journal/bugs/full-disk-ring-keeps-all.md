# On a disk that was already full, the ring gave up nothing

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** The robot stood for good beside 3 MB of old images.

**Cause.** The ring shrank only for a new image, which takes an admitted plan, which takes room for the log.

**Fix.** It also looks every 2 s. With under 400 kB free, its newest file goes too.

**Test.** `Archive.AKeeperGivesTheRingsRoomToTheLogThoughNoImageComes`.

**Cost.** A disk that others fill to the brim loses its images.
