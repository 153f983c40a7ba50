# The checks of batches took two sites' robots of one name for one

Area: models. Status: fixed.

**Found by** a model that read the server.

**How it showed.** With ten robots of one name, traded middle rows went unseen, and a rejected frame kept the wrong robot out of the next batch.

**Cause.** The server kept each robot's last answer, and whether its last frame was rejected, under its name. Names are unique only within a site.

**Fix.** The key is the name and the boot id, which is random. The site would do too, but a server need not know it: one relay may serve many.

**Test.** `Batches.DriveNobodyOnAPlanThatNamesakesOfTwoSitesTraded`, `Batches.LeaveOutTheRobotThatWasRejectedAndNotItsNamesake`.
