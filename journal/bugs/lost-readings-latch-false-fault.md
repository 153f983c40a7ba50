# Coarse odometry that loses readings latches a false fault

Area: bases. Status: open.

**Found by** a model testing motor bases.

**Showed.** With counts of 3.5 cm and one reading in five lost, 22 of 1,000 simulated stops latched `base_overran` at 10 Hz, and 5 at 50 Hz.

**Cause.** A high reading also stood for the lost one before it, which would have cancelled it.

**Tried.** [After a gap of twice the one before, a reading counted half](../paths/lost-reading-counts-half.patch). That ended the false faults. But a model testing it gave readings 40 and 20 ms apart in turn,
with none lost: a base that ran 50% too fast never halted, and a sound one did. It was undone. A reading does not say for how long it was measured, so a long gap may be a loss or a long count.

**A wrap.** A mean of five readings turns a wrap into 2 m/s for 0.1 s. That latches, which fails safe. No mend was tried: `suites/averaged-wrap-latches-fault`.

**Test.** `FollowingCheck.CoarseCountsInUnevenReadingsAreSummedTruly` guards against the failed mend. The script is `suites/lost-readings-latch-false-fault`.

Checked by a model that did not write it. The wrap has no proof. Leash already passes the same distance in one reading, which at 10 Hz is that lunge, and no wheels gain 2.5 m/s
in 20 ms. The latch is a choice that fails safe.
