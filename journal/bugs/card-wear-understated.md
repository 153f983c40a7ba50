# The manual gave a hundredth of what a card is sent

Area: logs. Status: fixed.

**Found by** a model that tried other projects' public bug reports on Leash.

**How it showed.** The manual said 25 to 350 MB a day, and nothing of wear. A fresh ext4 under a driving robot sent its device 30 to 34 GB a day.

**Cause.** The figure counted records. At ten plans a second those are 190 MB a day, their syncs make that 8 GB, and the ring of images adds 22.

**Fix.** `docs/logs.md` has the table, and `bench/card_writes.py` measures it. With no images, at about ten plans a second on a busy machine:

| | GB a day |
| --- | --- |
| a sync for each schedule, and another for its `Started` | 8.1 |
| [one sync for each plan](../blend-and-renewal.md) | 5.3 |
| and zeros written 32 kB ahead | 4.1 |
| the floor: one block of 4 kB for each plan | 3.4 |

The first write to each block of an `fallocate` costs a commit of ext4's journal, so the zeros take eight blocks at once. Zeroing the whole reserve of
256 kB was not tried, since on a card it would hold up a plan.

`images_gb_a_day` gives the images a budget. At 2, a robot sent 4.9 GB a day in all, against 20. The budget accrues evenly, since one that ran out at noon would leave
the afternoon's incidents with no image. Nothing is saved across a restart, so a robot that keeps crashing gains nothing.

The budget was at first off by default, since an incident may need any one image. It is now 2. Clips keep an incident's frames, and at 15 plans a second an unthinned ring is written over in three minutes, before anyone
has copied it. The default spares each start's first 64 MB, so that a trial can be replayed whole. A robot that restarts every few minutes therefore has no budget unless its config states one.

**What is left.** No real card was measured.
