# With a slowed model, status flapped to well while robots crawled

**Found by** a model testing status.

**How it showed.** With most answers late, robots drove at a tenth of their speed. Up to 60% of the verdicts were
`well`, so no alert lasted long enough to fire.

**Cause.** Each lucky plan cleared the relay's cause, yet a cause that had been seen once ruled creeping out.

**Fix.** Such a robot creeps, and the words give the relay's cause. That takes three measurements and not two, since a
single outage can spoil two. A lucky spell takes only one of them back.

**Test.** `Odometer.ARobotWhosePlansAreOftenLateCreepsBetweenTheTimesThatItsRelaySaysSo` and
`Odometer.OneOutageIsNoCreepingThoughItSpoilsTwoMeasurements`.

**Cost.** It takes about 25 s to show. The verdict still moves between warning and fault.

**Still open.** Until then some verdicts are green: `tests/known-bugs/watch/crawl-flaps-to-well.py`.
