# A pool that batches stays slow after a slow spell

Area: pacing. Status: fixed.

**Found by** `leash sim --replay 46200010 --property recovery --out DIR`. It has 38 robots, four relays, and 57 servers of one slot, whose
batches of up to 16 cost nothing extra. The model takes 316 ms, and is 2.6 times slower from 1.3 s to 20.3 s. From 27 s to 32 s,
plans drive 42% of the ticks, against 89% with no faults. All five promises hold.

**The cause** has not been traced. The spell begins so early that batches may still be unproved when it ends, as in seeds 3320867 and 3320981 of
[the drawn fleets](drawn-fleets-recover-slowly.md).

That fleet now passes on 8 seeds of 8, so its pass is no luck, though the change that mended it was not traced. It is `tests/search/saved/recovery-46200010.toml`.
Fleets 610535 and 7710573 still prove their batches too slowly.
