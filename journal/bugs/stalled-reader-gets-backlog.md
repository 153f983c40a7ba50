# On a pty or UDP, a stalled reader got every stale command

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

**Still open.** One command can wait in a pipe or a port, and nothing takes it back.
`tests/known-bugs/library/stalled-reader-gets-stale-command.py` shows it.
