# One short pause of a model cost its server all slots but one

**Found by** a model checking a fleet's record against the promises. After a pause of 1.5 s, time on a plan fell from
99% to 11%, for good.

**Cause.** Held calls end in two bunches, which passed for a batcher. Calls then started together, so they ended
together, which confirmed it.

**Fix.** When no call has ended for 500 ms and twice the usual time, those that began by then show nothing. A verdict of
batcher also expires, after a minute and then ever more rarely, and must be won again on single calls. A first try
ignored only late calls that ended within 5 ms of each other, and one real fleet in three still fell.

**Test.** `SlotLimit.APauseOfAParallelModelCostsItNoSlots` and `AModelThatWasTakenForABatcherIsTestedAgain`.

**Cost.** A real batcher runs badly for about 2 s at each retest: after 1, 5 and 21 minutes, and at last hourly.

**Still open.** One real fleet fell to 11% again at 7f087db, for the 50 s that it was watched, while other work loaded its
host. Its records were not kept, and eleven other fleets of that commit recovered. The cause is not known. If it was
taken for a batcher, the verdict would have expired after a minute.
`tests/known-bugs/record/model-pause-shrinks-server.py` tries it.
