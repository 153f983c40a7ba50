# A command's wait in a descriptor's queue was not counted

**Found by** a model checking a fleet's record against the promises.

**How it showed.** The reader of a pipe was paused for 12 ms in a stop, and then got two whole steps 9 ms apart.

**Cause.** `descriptor_base` saw when the queue emptied, but told the loop when it had written.

**Fix.** It tells when the queue was seen empty.

**Test.** `Descriptor.ACommandHasLeftOnlyWhenItsWaitInTheQueueEnds`.

**Cost.** A slow or uneven reader now counts as such a link, with its gentler ramps.
