# A pool of one slot spent 5% of its metres on proving batches that it never used

Area: batches. Status: partly fixed.

**Found by** the search's `batching` trial of seed 28, once an unrelated change had drawn its timing anew. Over 24 seeds, 0.4.0 lost as much, and had passed by luck.

**How it showed.** With `batch_cost = 0.6`, `batch = 16` drove 127.5 m, and `batch = 1` 135.9. With `batch = 4` it drove 134.6, and after a warm-up of 70 s there was no gap.

**Cause.** A server tried every size up to 8 as fast as it could, to show the relay their gain, though the first sizes had shown that there is hardly any.

**Fix.** If a frame in a call of 4 rows still costs over 85% of a single call, larger sizes get only 1% of a slot, unless real calls come near the limit.

**Gain.** Over 24 seeds, that fleet keeps 97.0% of single calls' metres, where it kept 95.8, and 0.4.0 95.3. Each is good to about 0.8. The rest is
probably the trials that remain, since each stops the robots of a lone slot: see [one-breaker.md](../one-breaker.md#the-known-bugs).

**What failed.** Judging by the largest size so far gained nothing. At 5 rows the cost fell under 85%, and the trials ran on to 8 all the same, only later.

**Test.** That trial, in `tools/checks/search`.

**Cost.** A model with a `batch_cost` over about 0.5 reaches large batches later, where small ones are of no use.

**Open.** On seed 7720090, a 361 ms model with `batch_cost = 0.05` keeps 90% of single calls' metres from 12 to 42 s. It does so whether or not servers join early, and it passed
before sizes were tried on made-up frames. The cause has not been traced. `tests/known-bugs/relay/slow-model-pays-for-proofs.py` shows it.
