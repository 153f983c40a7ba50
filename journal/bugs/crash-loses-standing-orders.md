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
