# One host for the robot, and processors that take time

Area: lab. Status: current.

## The problem

The simulator had its own copy of the code that joins a robot's three threads, and the two had drifted
apart. The copy took each tick's report at once, where the real one takes it at the next event. It
never limited an instruction's length or told the relay of the log's space, and a robot that was drained
before its first frame exited with no log. Every new feature would have been written twice.

Its processors were also infinitely fast, so a relay was never told its load, and nothing that a relay
does under overload was ever searched.

## The host

`Control`, `MotorLoop` and `LogLoop` hold all that the three threads do. A `Board` gives them clocks,
queues and threads, and there are two boards. The unit tests' robot runs `MotorLoop` too.

The queues stayed with the board. Sharing them would have put a ring of 500 reports, about 50 kB, into
each simulated robot, whose time goes on cache misses already. Frames are passed as views, since a copy
of each would have moved 19 GB in one run. The everyday fleet took 5.6 s before and 5.8 s after, in one
run each on a busy machine.

## The costs

A wake, a message and a packet each have a price. These are the shares of a core that came out, in
percent, against the measured relay:

| µs for a wake, a message, a packet | 400 robots | all frames | 700, all frames | 1,250 | at expiry 1,500 | 2,500 | 4,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| measured | 35 | 49 | 72 | 72 | 84 | 86 | 87 |
| 8, 4, 1 | 12 | 27 | 44 | 32 | 56 | 58 | 70 |
| 35, 11, 0.6 | 26 | 47 | 68 | 61 | 85 | 72 | 88 |
| 25, 13, 0.5 | 26 | 44 | 66 | 64 | 87 | 74 | 87 |
| 45, 9, 0.8 | 27 | 50 | 70 | 61 | 83 | 71 | 89 |
| **45, 12, 0.6** | 30 | 52 | 70 | 68 | 88 | 77 | 87 |

The first guess was three times too cheap. Waking is most of a quiet relay's cost, which is why three
times the robots take only twice the time. The everyday fleet's metres did not move: 0.2283 without
the costs and 0.2277 with them, over four seeds.

The price is by message, so a scheduler that thinks longer does not show as slower. Charging the
simulator's own time would show it, but one seed would no longer give one result.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### One logic, two worlds

`robot`, `relay` and `server` are state machines. They are handed time, datagrams, disk results and
randomness, and read no clock. `host` runs them on real threads, sockets and disks; `lab/sim` runs
the same code in seeded virtual time. That includes what joins a robot's threads: `Control`,
`MotorLoop` and `LogLoop` in `host/robot` are the same in both, and only the `Board` under them differs.

### Threads

- **A robot** also has `leash-tick`, which runs the guard and the base at real-time priority, behind
  lock-free queues. `leash-log` syncs one batch at a time. Other threads save images, clips and restraints, copy the
  log to the archive, and hand commands to ROS or Python.
- **A relay** does everything on its loop, DTLS included. To use more cores, run more relays.
- **A server** has a thread for each slot, and one for every three slots that decodes the rows which wait. Up to three more decode a batch's other rows.
- HTTP, standard error and name lookups have threads of their own.
