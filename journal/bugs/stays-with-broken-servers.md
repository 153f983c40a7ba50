# A robot stayed with a relay that heard only broken servers

**Found by** a model testing the choice of relays. Each of two relays heard one server, and the standby's never gave a plan. After a blink
moved a robot there, it stood, beside a sound relay and an idle server.

**Cause.** That relay counted the server's slots as heard, so it seemed as good as the other.

**Fix.** A relay whose servers are each suspect, or have failed their last call, says that it has one slot, if another relay hears other servers and has
not found the same. Relays now tell each other a digest of their servers' names. Without that test, a bad rollout would move every
robot for nothing, since a standby makes no calls. No call can show a mend once the robots have left, so the verdict lasts only as long again as the
servers had failed, from 2 to 30 s.

At first it lasted 30 s, and the relay called itself scant. A model reviewing that found robots standing for 28 s after a fault of 3 s, at a relay
whose server was too slow, since a welcome outranks that: `Paths.RobotsSoonDriveOnAMendedServerIfTheOtherRelaysIsSlowOrSmall`. Then the time for which
a server had idled counted as failure: `Paths.AndTheTimeForWhichThatServerIdledDoesNotCountAgainstIt`.

**Test.** `Paths.ARobotReturnsFromARelayWhoseServersNeverAnswer`, `Paths.ARobotLeavesItsFirstRelayWhenOnlyAnotherHearsASoundServer*`.
`Paths.BrokenServersThatAllRelaysHearMoveNobody` guards what must not change.

**Cost.** Two fields in a relay's census, which 0.3.0 ignores. A robot that prefers the broken relay may try it again every 30 s. Where
relays hear different servers and all are broken, robots may move as often. After a long fault, robots that left can miss the mend for up to 30 s.

**Still open.** A robot does not move if the sound relay hears only one slot, since to a robot a reach of none means unknown.
`tests/known-bugs/suites/one-sound-slot-draws-nobody.py`.
