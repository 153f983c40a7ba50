# Robots stayed with a relay whose path to the servers was slow or lossy

Area: relay choice. Status: fixed.

**Found by** a model testing relays and failover. With 60 ms of delay, speed fell from 0.97 to 0.01 m/s beside a sound
standby.

**Cause.** A relay said that it was too late only when no call had any chance.

**Fix.** A server times its offers to each relay, and counts those that go unanswered. It tells a relay whose path is
clearly the poorer, and one that most offers tell so is poorly served.

**Test.** `Placement.RobotsLeaveARelayWhosePathToTheServersIsSlowOrLossy`.
