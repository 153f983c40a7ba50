# A crash lost a standing robot's last holds and instructions

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After a kill, `log at` gave the instruction of up to 5 s before, and no hold.

**Cause.** Records that move nothing waited for the next batch, and a standing robot has few.

**Fix.** An order from the robot's own software starts a batch, at most ten times a second. The first fix left out a speed
limit or priority that had changed in the last second, so a crash still lost 5 s of those.

**Test.** `LogAt.AStandingRobotsOrdersOutlastACrash` and `LogAt.ALimitThatKeepsChangingOutlastsACrash`.

**Cost.** A sync for each order. A plan that comes during it waits for it. Software that changes its limit on every tick
causes ten syncs a second, also while the robot stands.

**A relay's cause** also waited 5 s for a batch, and a kill after 1 s lost it in 6 of 8 runs.
Starting a batch for every hindrance but a wait for a turn was tried. It kept the reason, and changed the metres of 12
drawn sites by under 1%. But `tools/checks/search` then failed twice, where it passes without: seed 10 of
`useless-servers` drove 94.9% against a limit of 99, and seed 28 of `batching` 93.1% against 97. Why was not found.

Now a hindrance is written within 0.5 s. By then a plan's batch has usually taken it along, or the robot stands, so its sync seldom holds a plan up.

| within 0.5 s | metres of `strict-board`, 60 s, six seeds in sum | the search's 640 trials |
| --- | --- | --- |
| none | 5,262 | not run |
| all but a wait for a turn | 5,256 | pass |
| all (chosen) | 5,243 | pass |

Single seeds differ by up to 2% either way, so those 0.4% may be noise. `long-expiry` lost under 0.1% on two seeds. Leaving out the wait for a turn would save a
sync for each turn, but that wait is the commonest answer to "why did it stop?". `tests/real/log/test_crashes.py` kills a robot 1 s after its relay's reason.

The wait for a turn was doubted, as a sync for each turn sounds dear. This is its cost for 40 simulated robots on a short pool, over 120 s and eight seeds:

| servers | `sync_ms` | expiry | metres without | metres with | syncs a second for each robot, without | with |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 0 | 500 ms | 3,860 | 3,880 | 2.64 | 2.64 |
| 20 | 20 | 500 ms | 2,695 | 2,692 | 2.43 | 2.44 |
| 10 | 10 | 500 ms | 1,395 | 1,371 | 1.27 | 1.28 |
| 8 | 20 | 1,500 ms | 19,494 | 19,536 | 1.23 | 1.26 |
| 4 | 60 | 1,500 ms | 7,945 | 7,948 | 0.70 | 0.74 |

That is at most 5% more syncs, or about 30 MB a day at 9 kB each, and no metres beyond the noise. So it stays. It was also blamed for a pacing test that fell
under its bound of 102 m. Over 60 seeds, that test's fleet drove 101.5 m with no such sync, 101.1 with faults alone and 100.7 with all, each ± 0.5: the test's three seeds had been lucky.
