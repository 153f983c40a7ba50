# The audit passed over linked folders, and counted shared segments twice

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools, and a model working a shift as a new user.

**How it showed.** An archive with one robot's folder linked to another disk was audited without that robot. A robot's
folder and its folder in the archive gave 92,493 commands where there were 62,445.

**Cause.** The search followed no links, and each folder was judged by itself.

**Fix.** Links are followed, and one that leads nowhere is an error. Folders that have a boot in common are read as
one log, with their shared segments as copies.

**Test.** `LogAt.AWholeArchiveIsCheckedBesideWhatIsNoLog`.

**Cost.** Nothing measurable.
