# Python without the interpreter in the motor loop

Area: bases. Status: current.

Teams that write Python would each have wrapped the library themselves. The obvious wrapper, a Python subclass of
`MotorBase`, has two faults: the 50 Hz thread waits for the interpreter's lock, and Python can pause between its
check of a deadline and its write.

| base | who keeps the deadline | with the interpreter held for 1 s |
| --- | --- | --- |
| a Python subclass | nobody | not built |
| `descriptor_base` | native code, just before `write` | every tick goes out, and the lease runs out as with a dead camera |
| `deadline_base` | the controller | the tick is logged as missed, and the robot ramps from rest |

`deadline_base` existed because the first writes only text, and some controllers need a vendor's library. It could not keep
P4, and was removed once there was [the keeper](keeper.md).

- **A stalled reader.** A pipe or socket would queue a second of commands and deliver them all stale. So nothing is
  written while the last command is still queued, and that tick counts as missed. Flushing a serial port would
  also remove the one that waits, but could cut a line so that "1" and "0.0" join into 10 m/s. It is left there.
- **No O_NONBLOCK.** The flag is shared with the program's own descriptor, and would break its blocking reads. A
  drained queue and a `poll` give the same.
- **Rest** comes from odometry that Python pushes. Asking Python would need the lock.
- **A robot lives until `close()` or the exit,** not until its last reference goes. That could happen on a
  listener's thread, which the destructor joins.
- **The module holds the library** instead of linking it. It can then be copied into any environment, and the code
  that the robot locks into memory includes the bases.

On a pseudo-terminal and through a callback, with another Python thread spinning, neither base missed a tick in
22 s at the default switch interval of 5 ms. A driving robot took about 2% of a core and 37 MB, with NumPy loaded.

Calls after `close()` all raised at first. A camera's daemon thread then printed a traceback at many normal exits,
so images and odometry are now ignored instead.

A wrong guess: pybind11's `bytes` does not convert other buffers, so the first version refused a `bytearray`.
