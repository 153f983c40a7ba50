# A robot stayed with a relay whose path lost most, but not all, of its frames

Area: relay choice. Status: fixed.

**Found by** a model reviewing the fixes to the wire. With 65 to 80% of full packets lost, a robot stood for 12 to 35 s or more beside a
sound standby. With all of them lost, it moved in 1.3 s.

**Cause.** Each part that arrived counted as progress, though no frame was whole in time. Heartbeats passed, so the relay lost no race.

**Fix.** Parts count as progress only while most of them arrive. So a large image on a slow link still moves nobody. The robot returns
to such a path only once eight full packets in a row have arrived, since one in three would by chance.

Its speed in m/s, from 5 to 35 s after the loss began, with a 150 ms model:

| full packets lost | 4 kB frames, before | now | 24 kB, before | now | 100 kB, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| 50% | 0.96 | 0.96 | 0.82 | 0.82 | 0.11 | 0.11 |
| 60% | 0.88 | 0.88 | 0.31 | 0.31 | 0.03 | 0.90 |
| 70% | 0.60 | 0.60 | 0.05 | 1.00 | 0.00 | 1.00 |
| 80% | 0.72 | 1.00 | 0.00 | 1.00 | 0.00 | 1.00 |

**Test.** `Paths.ARobotLeavesARelayWhosePathLosesMostOfItsFrames`, `Paths.AndStaysAwayFromItUntilItPassesThemAll`.

**Cost.** The return to a mended path takes 4 s.

**Still open.** Where whole frames keep arriving, but late, [the robot stays and crawls](queued-frames-hold-robot.md).
