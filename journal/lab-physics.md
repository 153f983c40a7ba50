# The physics reads stamped commands from shared memory

Area: lab. Status: current.

## The problem

The physics is the witness of what reached the motors, so it must live outside the robots'
processes and outlast them. It is also each base's watchdog, with deadlines of 40 ms. If it judged a
command by when it got round to reading it, every hiccup of the witness would look like a fault of
400 robots.

## Options

Only the last was built.

| link from robot to physics | why not, or why |
| --- | --- |
| A socket, judged on arrival | The witness's own lateness becomes the robot's. The tick also makes a system call, and needs a second message to read its sensors. |
| A socket, with the sender's stamp | Right about time, but a frame's pose and "at rest" still come from a process that may be late. |
| A shared `Body` under a lock | A robot that is paused or killed while it holds the lock stops the physics. |
| Rings in shared memory, one writer each | Nobody waits, and either side may die at any instruction. |

## The choice

The tick stamps each command and adds it to a ring. Every 20 ms the physics plays the rings into the
bodies, records them, and publishes each body. A robot reads its sensors by playing its own unseen
commands on top of the last published body, which works because a body's state does not depend on
how often it was advanced. A robot frozen between the stamp and the write gains nothing: once the
physics has moved on, the command counts as arriving then. For 400 robots it takes 4% of a core.

Links are shaped at the robot's or server's end, in both directions. A relay then does the work that
it would do when deployed, and needs no table of who is behind which port. The price is that a
robot's measured CPU includes its radio's delay queue.

## What went wrong

- **A node paused as it started outlived the run.** SIGSTOP reached it before it had asked to die
  with its parent. The test that interrupts a run hung on it. A pause now waits for that request.
- **The first real fleet broke P1 by one microsecond**, once in four runs of 130 s: "a plan started
  when frame 55 was 500.001 ms old". The guard checked the age, and the command left a moment later.
  Each command now carries the time by which the base must have it.
- **400 robots on two processors missed ticks although they had real-time priority.** The misses
  were in a robot's first ten ticks. The thread that had started the tick thread was to raise its
  priority, and had not been scheduled again. The tick thread now does that itself.
- **In that test the physics then starved for 20 s** and lost its place in the rings, as one
  ordinary process among 600. It and the process that makes the faults now run just below the
  ticks. The same overload then gave no missed tick in two runs, and no metres either.
- **Without real-time priority the bare timer is not a perfect excuse.** In that overload 34,178 ticks
  were missed, and for 3 of them no timer had been late. The audit counts those as broken promises.
- **A busy machine starves relays first.** With a load average of 55 to 85 on 32 cores from other
  work, two fleets kept every promise but had a plan for 7% and 50% of the time. The same two runs
  in a scheduling group ahead of that work gave 15% and 98%.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The processes

| name in `top` | what it does |
| --- | --- |
| `leash-robot`, `leash-relay`, `leash-server` | one node each, with the deployed commands' code |
| `leash-crowd` | up to 125 robots, with [`--lone-robots`](../docs/running.md#more-robots-on-one-machine) |
| `leash-physics` | moves the robots, is each base's watchdog, and records what reached the motors |
| `leash-timer` | the bare timer: a thread on each processor that sleeps 0.5 ms at a time and records waking over 0.4 ms late |
| `leash-carrier` | stands in for the scenario's [radios and lines](../docs/radios-and-places.md#with-real-processes), if it has any |
| `leash` | starts and ends the others |

A robot writes each command, with its time, into memory that it shares with the physics. So a late
physics process changes nothing that happened. If it falls 20 s behind, the run ends with an error.

### How faults are made

`kill`, `pause` and `drain` are signals. A relay comes back at its old address, and a robot or server at a
new port. After a `power_loss`, what the robot wrote since its last sync is dropped, cut short or given a
hole. Faults of links, disks and clocks are made by wrappers in `src/lab/run`. The deployed commands do
not use those, and no message can switch a fault on.
