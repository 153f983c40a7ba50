# An audit took another run's twins

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** An outage that had cost 82 m was said to gain 34.

**Cause.** The twins are written after the seal, and nothing tied them to the run.

**Fix.** They carry the checksum of the run's sums. A report also says when those sums are missing.

**Test.** `Reports.RefuseTheTwinsOfAnotherRunAndSayWhenTheSumsAreGone`.
