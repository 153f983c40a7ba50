# After a skipped tick, no stop reached a base that only knows a timeout

Area: orders. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** With a timeout of 200 ms, a pause of 22 ms and then a local stop left the wheels at full speed for
158 ms.

**Cause.** The guard fell silent after any freeze, since "the base is braking by itself". Such a base is not, until
its timeout.

**Fix.** The guard knows until when the base surely holds a command. A freeze that ends before then begins the full
brake. The log resumes a `Brake`
after the `Missed`, which is format 2. [slack.md](../slack.md) has the options.

**Test.** `TimeoutBeatTest.ABaseThatSatOutAFreezeIsBrakedAtOnceAndTheLogSaysSo`, `TimeoutBaseTest.*`, the property
test, and `spec/timeout.pml`.

**Cost.** Readers of 0.3.0 refuse the new logs. A stated timeout may no longer be far above the true one.
