# A pool of one slot spent 5% of its metres on proving batches that it never used

Area: batches. Status: fixed.

**Found by** the search's `batching` trial of seed 28, once an unrelated change had drawn its timing anew. Over 24 seeds, 0.4.0 lost as much, and had passed by luck.

**How it showed.** With `batch_cost = 0.6`, `batch = 16` drove 127.5 m, and `batch = 1` 135.9. With `batch = 4` it drove 134.6, and after a warm-up of 70 s there was no gap.

**Cause.** A server tried every size up to 8 as fast as it could, to show the relay their gain, though the first sizes had shown that there is hardly any.

**Fix.** If a frame in a call of 4 rows still costs over 85% of a single call, larger sizes get only 1% of a slot, unless real calls come near the limit.

**Gain.** Over 24 seeds, that fleet keeps 97.0% of single calls' metres, where it kept 95.8, and 0.4.0 95.3. Each is good to about 0.8. The rest is
probably the trials that remain, since each stops the robots of a lone slot: see [one-breaker.md](../one-breaker.md#the-known-bugs).

**What failed.** Judging by the largest size so far gained nothing. At 5 rows the cost fell under 85%, and the trials ran on to 8 all the same, only later.

**Test.** That trial, in `tools/checks/search`.

**Cost.** A model with a `batch_cost` over about 0.5 reaches large batches later, where small ones are of no use.

## The opposite: useful batches were given up

On seed 7720090, a 361 ms model with `batch_cost = 0.05` kept 86 to 90% of single calls' metres from 12 to 42 s. The trials were blamed, and were innocent.

**Cause.** A server rests its trials for five minutes if a call of three rows would take over 450 ms. Two servers of eight judged that by a size that they had never run.
The first guess is that each row adds a quarter, and two slow calls of two rows did not correct it. The pool was then split into a tier that batched, and one too small to use well.

**Fix.** The rest needs a time that is too long by two standard deviations of the curve's own doubt.

**Gain.** With `batch = 16`, that fleet drove 0.31 to 0.34 m per server-second, and now drives 0.38 to 0.40. Single calls drive 0.357. The seed is in `tools/checks/search`.
