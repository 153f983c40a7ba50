# A fault's cost could be twice the truth

**Found by** a model testing the operator's tools.

**How it showed.** A report said 58 m where the twin run without the fault drove 28 m further. For resting robots it
said 149 m of 41, and after the first fix still 1,949 m of 1,041.

**Cause.** The estimate was always given, even as a small difference of two noisy sums, from a second of driving, or for
two faults at once. How much robots rest was read from seconds that the fault had changed.

**Fix.** A resting robot's loss is worked out from its own trip or rest. The figure is null only where [twin
runs](../fault-costs.md#where-no-estimate-holds) show that it cannot be trusted.

**What is left.** The first case gets no figure: `tests/known-bugs/watch/short-pool-cost-unknown.py`.

**Test.** `FaultCosts.*`, of which `EachKindCostsWhatItsTwinDroveFurther` tries every kind, and `SmallFaultCosts.*`.

**Cost.** Some estimates that were right by chance are gone.
