# Tasks that a dispatcher can trust, holds and sign-offs

Area: orders. Status: current.

A trial under a fleet manager showed four gaps. Nobody could ask for the queue. An urgent task dropped all
others. A refused task looked like any other, because the call only posted it to the control thread. And normal
work read as faults: "unheard" after a clean exit, "halted" in a queue.

## One list

The ROS bridge already kept a copy of the list, only to know at once what the robot would refuse. A second copy
in the library would have made three. Blocking each call on the control thread would deadlock the bridge, which
runs on it. So there is one list behind a mutex, which callers edit directly. The control thread follows its
head: the current id, and a count of the times that a plan had to end at once. A task that is replaced before
the control thread looks never reaches the log, and never drove.

Ids start at 52 random bits of the boot. Counting from 1 would let a dispatcher cancel a new task with an id from
before a crash. The wall clock would rise across restarts, but many boards have no battery for it. 52 bits fit a
JSON number.

Ends are not reported once the robot has shut down. A listener that answers each end with the next job would
otherwise be refused, be told so, and keep the destructor waiting for ever.

## A hold is a labelled local stop

A second kind of stop in the guard would need its own rules, mutants and model. The label rides in the tick's
senses and report instead. It could have used the stop's reason, but the control thread reads that later, and a
short press of the real stop during a hold would have been logged as the hold.

On the wire a held robot is PARKED, with the hold's age beside it. A new motion would have looked to a 0.2.0 relay
like a robot that wants plans.

## The sign-off

It goes only after the last command was zero and the log's end is durable. A robot that exits after a freeze,
while its base may be moving, stays an unheard robot. The heartbeat repeats every 50 ms until it is echoed, for
500 ms at most. The relay keeps it apart from the link, which closes a moment later.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Traffic and the end of a shift

**Keep odometry coming while the robot closes,** or the robot may not sign off. The exit needs a command of zero to leave in time, and sends
up to five if one is lost or a tick was missed in the last stop. A base that brakes by itself must first report rest. The exit waits 0.6 s longer
than that should take, not counting pauses.

### The end of a shift

A clean exit at rest is a sign-off, and raises no alarm. The log and the relay get the number of unfinished
tasks, and the first ten. After it has braked, the exit waits for a relay to answer, and dials again for up to 3 s.
