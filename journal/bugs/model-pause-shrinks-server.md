# One short pause of a model cost its server all slots but one

Area: models. Status: fixed.

**Found by** a model checking a fleet's record against the promises. After a pause of 1.5 s, time on a plan fell from
99% to 11%, for good.

**Cause.** Held calls end in two bunches, which passed for a batcher. Calls then started together, so they ended
together, which confirmed it.

**Fix.** When no call has ended for 500 ms and twice the usual time, those that began by then show nothing. A verdict of
batcher also expires, after a minute and then ever more rarely, and must be won again on single calls. A first try
ignored only late calls that ended within 5 ms of each other, and one real fleet in three still fell.

**Test.** `SlotLimit.APauseOfAParallelModelCostsItNoSlots` and `AModelThatWasTakenForABatcherIsTestedAgain`.

**Cost.** A real batcher runs badly for about 2 s at each retest: after 1, 5 and 21 minutes, and at last hourly.

**It came back,** in one real fleet of 15 on a busy host, which fell to 11% again. The pause was noticed only if the first call to end had begun
before the last one ended. But held calls wake in any order. If the newest came first, the pause was missed, and their bunch passed for a batcher.
The records of that fleet were not kept. With a model that wakes its newest call first, 4 of 24 real fleets fell to the same 11%.

Now the silence counts from the later of those two times. None of 24 fell. `SlotLimit.NorDoesOneAfterWhichTheNewestCallEndsFirst`.
