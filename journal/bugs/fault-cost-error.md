# A fault's cost could be twice the truth

**Found by** a model testing the operator's tools.

**How it showed.** A report said 58 m where the twin run without the fault drove 28 m further. For resting robots it
said 149 m of 41.

**Cause.** The estimate was always given, even as a small difference of two noisy sums, from a second of driving, or for
two faults at once.

**Fix.** It is null in those cases. [The comparison](../fault-costs.md#where-no-estimate-holds) has the numbers.

**Test.** `FaultCosts.*` and `SmallFaultCosts.NoneIsGivenWithTooLittleBeforeItOrForTwoThatCoincide`.

**Cost.** Some estimates that were right by chance are gone.
