# A suspend counted toward `keep_days`

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After a suspend of 60 hours and 10 s of running, a robot with `keep_days = 1` deleted all its
drives.

**Cause.** A segment's running time was the difference of two tick numbers, and ticks go on through a suspend.

**Fix.** Each recap says how many ticks the segment before it missed, and those are taken off. An older log's segment
is read for them if it spans over 12 minutes. No segment counts for over 20.

**Test.** `KeepingDays.DoesNotCountASuspend`.

**Cost.** In logs of 0.3.0 and before, a suspend that leaves its segment under 12 minutes long still counts. Finding
those would mean reading a month of logs at each start.
