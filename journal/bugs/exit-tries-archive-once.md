# An exit tried the archive only once

Area: logs. Status: fixed.

**Found by** a model testing logs and the archive.

**Showed.** The last segment stayed on the card if the archive was restarting, if an earlier call had died in silence,
or if the card was slow to seal it. The last case gave no warning.

**Cause.** The last call was one turn of the usual loop. It waited behind the call that was under way, and took an open
segment for nothing to do.

**Fix.** An exit ends that call, and tries again every half second while the link fails or the segment is open. After 10
s it warns, with the last cause. The cost: an exit beside a dead archive takes 10 s, where it took 0.2.

**Test.** `test_an_exit_leaves_a_dead_call_and_calls_until_the_archive_is_back` and
`Archive.TheLastCallWaitsForTheLogToBeSealedOrWarns`.
