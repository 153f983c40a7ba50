# A takeover is slow on a radio with much jitter

**Found by** a model measuring [failover](../failover.md). With 40 ms of jitter, the longest time without a lease is 520 to 760 ms, and with 80 ms
it is 1.2 s. Release 0.3.0 gives 1.0 s at 80. With 20 ms it is 260.

**Cause.** A robot takes an echo for missing only once jitter cannot explain it, and waits for that twice.

**Not fixed.** A shorter wait would take jitter for a failure. No other rule was tried. The fleet drives within the promised 2 s.

**Test.** `tests/known-bugs/suites/slow-takeover-under-jitter.py`.
