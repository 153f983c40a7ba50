# A takeover is slow on a radio with much jitter

Area: relay choice. Status: open.

**Found by** a model measuring [failover](../failover.md). With 40 ms of jitter, the longest time without a lease is 520 to 760 ms, and with 80 ms
it is 1.2 s. Release 0.3.0 gives 1.0 s at 80. With 20 ms it is 260.

**Cause.** A robot takes an echo for missing only once jitter cannot explain it, and waits for that twice.

**Shorter, but not fixed.** Probes were half a patience apart, since each echo of the standby put the verdict off again. The verdict's time is now kept, so
they are an eighth apart where the slowness is the radio's. They begin at an alarm, and the second wait allows for two deviations and not four. At 80 ms,
on six seeds, the longest time without a lease fell from 1,020–1,280 ms to 800–920. The aim is 600.

Robots now move 340 to 580 ms after the death, and would have to by about 350 to catch the answers that are under way. No wait on that radio can
tell so soon. A standby could, by asking the primary by wire at the first doubt. That was not built.

**Test.** `tests/known-bugs/suites/slow-takeover-under-jitter.py`.
