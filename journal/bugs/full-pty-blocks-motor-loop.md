# A full pty blocked the motor loop for good

Area: bases. Status: fixed.

**Found by** a model testing the C++ and Python library.

**Showed.** Ten seconds after its reader hung, the tick thread slept in `write`, and `close()` never returned. On a
non-blocking pty, a torn line was joined to the next.

**Cause.** The code trusted an empty count and `POLLOUT` to mean room for a whole line, and forgot short writes.

**Fix.** No write can block. Sockets use `MSG_DONTWAIT`, a pipe is written only when empty, and a device that is not
non-blocking is refused. The rest of a torn line goes out before any other. Reopening the device was rejected: for a
pty's master or an I²C bus that gives another session. Setting the flag would change the program's own reads.

**Test.** `Descriptor.ADeviceThatCouldBlockIsRefused` and `Descriptor.AFullQueueNeitherBlocksNorTearsACommand`.

**Cost.** A program that opens its port without `O_NONBLOCK` must add it.
