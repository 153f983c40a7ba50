# An audit joined the folders of two runs

Area: lab. Status: fixed.

**Found by** a model testing status and the lab.

**Showed.** One folder from each of two runs of a scenario broke P5 2,000 times.

**Cause.** A run was known only by its scenario's text.

**Fix.** The first machine draws an id, which each folder keeps in `records/id`.

**Test.** `TwoMachines.FoldersOfTwoRunsAreNotJoined`.
