# `log at` said "no record" of a tick that may have been braking

Area: logs. Status: fixed.

**Found by** the model that gave a timeout base its brake after every freeze, by reading.

**Cause.** Readers looked 2.3 s past a boot's last record. Such a brake can end 3.3 s after it.

**Fix.** They look 3.4 s past it.

**Test.** `AfterAPowerCut.ATimeoutBaseMayStillHaveBrakedLongAfterItsLease`.
