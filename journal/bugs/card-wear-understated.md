# The manual gave a hundredth of what a card is sent

Area: logs. Status: fixed.

**Found by** a model that tried other projects' public bug reports on Leash.

**How it showed.** The manual said 25 to 350 MB a day, and nothing of wear. A fresh ext4 under a driving robot sent its device 30 to 34 GB a day.

**Cause.** The figure counted records. At ten plans a second those are 190 MB a day, their syncs make that 8 GB, and the ring of images adds 22.

**Fix.** Only the words: `docs/logs.md` has the table, and `bench/card_writes.py` measures it. Three runs gave 28.6, 29.9 and 30.5 GB.

**What is left.** The writes themselves. An image for each admitted plan is the largest part, and keeping only a few a second would be the first thing to try.
