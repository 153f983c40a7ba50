# A robot stayed with a relay that heard only broken servers

Area: relay choice. Status: open.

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

**Test.** `Paths.ARobotLeavesBrokenServersForASingleSoundSlot`, `Samples.KeepARobotFromBrokenServersAndShowTheirMend`.

**Samples that were never used.** A standby refused each sample whose goal image it lacked, and a sample left as one burst, which a short queue cut. With real
processes, a robot that got a new goal image never returned to a server that had been slow. The goal image now goes first, and both go in parts as frames do.

**Test.** `Samples.GoOnThoughTheRobotHasANewGoalImage`, `Samples.PassAQueueThatIsShorterThanAFrame`.

**Still open.** [A slow spell can narrow a server](slow-spell-narrows-server.md), and only calls that fill its slots widen it again. Samples do not,
so its relay goes on offering few slots, and draws nobody back. A real server kept 4 slots of 8, and a simulated one 1 of 16:
`tests/known-bugs/suites/narrowed-server-draws-nobody.py`.

**Tried.** A server took all its slots back once it had idled for 1, 2, 3 or 5 s, unless a try of more had failed. The robot then returned while the model was still slow, and made at most
0.06 m/s for 100 s, where it had made over 0.9. Calls that are given up show only their budget, so that relay took its server to be just in time. The robot, on a 5 Mbit/s radio, did not
leave again in three of those runs. That is far worse than a smaller pool, so it was dropped.

Undoing an untried fall at the first call that ends 20 s after the slots were last full ([patch](../paths/undo-untried-fall.patch)) changed nothing: once the robot has left,
no call reaches the server's limit at all.
