# What a robot's process costs

Area: figures. Status: current.

The target is 2% of a core and 16 MB, and the aim half of that. The everyday fleet meets the CPU aim,
so the hard case was measured: one robot that drives without a break at expiry 500, taking about eleven
plans a second (`bench/robot_cost/run`). The machine was a busy virtual one, on which a wake-up costs 50
to 150 µs, so the counts are surer than the percentages.

`perf` put about two thirds of the time in system calls, and no function of Leash's stood out. The cost
is wake-ups and syncs.

| on the library | control thread's wake-ups a second | log thread's | CPU |
| --- | --- | --- | --- |
| at first | 137 | 104 | 3.8% |
| a timer that moves much later is set again (kept) | 120 | 106 | 3.65% |
| and the record of a switch waits for the next sync | 114 | 56 | 3.05% |

- Each heartbeat sets a timer for its echo, and the echo moves it on. Leaving the old time in place saved
  a system call and cost a wake-up, twenty times a second.
- One sync a plan does not reach 2% either, and leaves more ticks unconfirmed after a power cut. It was
  not kept for CPU's sake; [write-ahead-schedule.md](write-ahead-schedule.md) weighs it for speed.
- The tick thread does next to nothing, and its 50 wake-ups cost 0.25 to 0.35%. At that price the
  process's 300 wake-ups are 1.5 to 2% before any work is done.
- Each kept image made the heap grow and shrink. Sizing the buffers once took the image thread from
  0.34% to 0.24%. The whole is within the spread: 3.06 to 3.53% before, and 3.25 to 3.32% beside it.
- Heartbeats could ride on the camera's wake-ups, 15 a second for 20. By count that saves a third of the
  control thread's wake-ups, or 0.35%, and adds up to 17 ms to a failover. It was not built.
- The ROS bridge adds about 1.7%, half of it in writing 50 commands a second. Slowing Cyclone's
  heartbeats to 200 ms, on the guess that acknowledgements were the cost, gave 2.61% against 2.68%.

Of 12 MB resident, 2 MB are the process's own. The rest are pages of shared libraries, 3.5 MB of them
libcrypto's. Linking statically would lower the figure, and would cut robots off from Debian's security
updates. Dropping those pages after start-up would lower it too, and put a disk read on the tick's path.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What it costs

From `bench/robot_cost/run 20` on a busy AMD EPYC virtual machine, driving without a break on 15 frames of 24 kB
a second:

| robot | CPU, expiry 500 | CPU, expiry 1,500 | memory |
| --- | --- | --- | --- |
| C++ | 1.7% | 0.7% | 12.6 MB |
| ROS | 2.4% | 2.1% | 16.1 MB |

A robot that takes turns needs about 0.5% of a core.
