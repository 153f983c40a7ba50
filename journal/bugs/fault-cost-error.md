# A fault's cost could be twice the truth

Area: status. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A report said 58 m where the twin run without the fault drove 28 m further. For resting robots it
said 149 m of 41, and after the first fix still 1,949 m of 1,041.

**Cause.** The estimate was always given, even as a small difference of two noisy sums, from a second of driving, or for
two faults at once. How much robots rest was read from seconds that the fault had changed.

**Fix.** A resting robot's loss is worked out from its own trip or rest. The figure is null only where [twin
runs](../fault-costs.md#where-no-estimate-holds) show that it cannot be trusted.

**It came back.** With the pool slow from 40 s and dead from 55 to 115 s, the report charged the slowness 449 m and the death 51, of about
1,100. An outage of all relays that overlapped one of the pool cost 0 m of 380. So the estimate is deleted, and
[only a twin gives metres](../fault-costs.md#the-estimate-is-deleted).

**Test.** `SmallFaultCosts.*`, `FaultCosts.HalfOfAShortPoolsRobotsAreCutOff`, and the reports in `tests/ops/pages_test.py`.

**Cost.** Some estimates that were right by chance are gone.
