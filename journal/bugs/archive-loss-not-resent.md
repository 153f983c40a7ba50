# A running robot did not resend what its archive had lost

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After the archive's disk was replaced, a robot with `keep_days` sent its new segments and none of
its old ones. A zeroed copy of the right size stood too, until the robot's own was due to go.

**Cause.** The robot remembered what it had copied, and never doubted that.

**Fix.** Whenever it calls anyway, it has the archive confirm by SHA-256 the newest that it copied and four others in
turn. One loss makes it warn and offer everything again, oldest first. Readers also accept a manifest in which an
older robot's late copies follow newer boots.

**Test.** `RunningRobot.SendsAllAgainToAnArchiveThatHasLostItsDisk`,
`RunningRobot.FindsACopyThatWasZeroedLongBeforeItsOwnIsDue` and
`Lifetime.BootsThatWereSentLateMayStillBeDeletedFirst`.

**Cost.** Each side reads five more segments every ten minutes, about 1 MB for an everyday robot. A lost disk shows at
the next call, and one bad file within a week, in a month of segments.

## Again, at a clean exit

The outside check's `history` restored the archive from a backup, two minutes before a robot's clean exit. The robot looked for losses only
at a seal, and the exit did not count as one. So it exited with no warning, and the archive lacked 94 records that it had once confirmed. A
robot that was then retired would have taken them with it.

Each call, and the exit, now asks whether the newest sealed segment is still listed at its size. A restore loses that one first. Five checks by
SHA-256 at the exit were weighed, but 400 robots that exit together would have the archive read some gigabytes within their 10 s. The test is
`RunningRobot.RefillsAnArchiveAtItsNextCallOrAtItsExit`.
