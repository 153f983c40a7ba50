# On a pty or UDP, a stalled reader got every stale command

Area: bases. Status: fixed on a keeper, and an assumption for a base that reads no time.

**Found by** a model testing the C++ and Python library.

**Showed.** The reader of a timeout base stalled for 2 s, and then got 99 moving commands, up to 1.96 s late. The log
confirmed them all.

**Cause.** `TIOCOUTQ` reads zero on a pty and on UDP, whatever waits at the far end, and `descriptor_base` took that for
delivery. It took a failed `ioctl` so too.

**Fix.** Only a serial port, a pipe and a Unix socket show delivery. Any other descriptor is refused unless its
controller obeys deadlines.

**Test.** `Descriptor.OneWhoseQueueCannotBeSeenNeedsAControllerThatObeysDeadlines`.

**Cost.** Programs that drove a timeout base over a pty, UDP or TCP no longer start. The outside check's own was one,
and now uses a Unix socket.

One command can still wait in a pipe or a port, and nothing takes it back.

**Ended by [the keeper](../keeper.md).** For a base that reads no time, what is left is an assumption of the promises.
See `test_a_controller_that_stalls_takes_no_stale_command`.
