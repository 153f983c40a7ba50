# With a slowed model, status flapped to well while robots crawled

Area: status. Status: fixed, with [half-late-answers-stay-green.md](half-late-answers-stay-green.md).

**Found by** a model testing status.

**How it showed.** With most answers late, robots drove at a tenth of their speed. Up to 60% of the verdicts were
`well`, so no alert lasted long enough to fire.

**Cause.** Each lucky plan cleared the relay's cause, yet a cause that had been seen once ruled creeping out.

**Fix.** Such a robot creeps, and the words give the relay's cause. That takes three measurements and not two, since a
single outage can spoil two. A lucky spell takes only one of them back.

**Test.** `Odometer.ARobotWhosePlansAreOftenLateCreepsBetweenTheTimesThatItsRelaySaysSo` and
`Odometer.OneOutageIsNoCreepingThoughItSpoilsTwoMeasurements`.

**Cost.** It takes about 25 s to show. The verdict still moves between warning and fault.

Until then, the verdict was green between the relay's complaints. Now a robot whose relay says again within 10 s that
plans are late creeps at once, until its plans have joined for 2 s or the relay has not said so for 10.
`Odometer.LatenessThatComesBackLastsUntilPlansJoin` tests that.

A few verdicts were still green before that relapse, or once the pool had been short for 10 s. Holding the
finding from the first complaint left none in six runs, but failed a test that no outage leaves a finding behind:
the first lucky plan looks just like the end of an outage.

**The last fix.** That test asked for what nobody can know. Both are now a finding until the robot has driven for 1.5 s, and the rules
above are gone: see [Green needs evidence](../green-needs-evidence.md). `tests/real/status/test_verdict.py` has the trigger.
