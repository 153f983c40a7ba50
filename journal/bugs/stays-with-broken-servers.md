# A robot stayed with a relay that heard only broken servers

Area: relay choice. Status: fixed.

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

**Samples.** That verdict lapsed, so robots went back to find out, and stood for a second each time. They could also miss a mend for 30 s. A standby whose
servers are broken or too slow now asks for copies of frames, and probes with those, so the verdict lasts as long as the fault. Leaving a broken relay
sooner was tried first. It made each return cheaper, but failed both tests of a prompt return.

**Test.** `Paths.ARobotLeavesBrokenServersForASingleSoundSlot`, `Paths.SamplesKeepARobotFromBrokenServersAndShowTheirMend`.
