# `leash run` calls P3 broken for a stop that was in time

Area: lab. Status: open.

**Found by** a model running the outside check.

**How it showed.** A base with a timeout of 40 ms was said to keep a command for 41.4 ms. That stop took 220 ms.

**Cause.** The lab's robot stamps a command, and then hands it to the physics. A freeze between the two delays its arrival. The audit counts from the stamp and allows 2 µs, where the promises allow 12 ms.

**Fix.** None yet. The audit should count the timeout from the arrival, and hold the delay to 12 ms.

**Test.** `tests/known-bugs/tools/run-calls-timely-timeout-broken.py`, which is expected to fail.
