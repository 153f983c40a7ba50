# The ROS 2 bridge

Area: library. Status: current, but its rules for orders are replaced by [ros-orders-by-name.md](ros-orders-by-name.md).

## Commands leave from a thread of their own

`dds_write` locks and allocates, which the tick thread may not. But the guard must know whether each
command left in time, or it would go on from a speed that the base has already left.

- **Write on the tick thread.** Exact, but a DDS thread that holds a lock can make the loop skip.
- **Hand off and forget.** A command that is held up is unknown to the guard.
- **Hand off, and ask at the next tick when it left** (chosen). One that has not left counts as late, so
  the robot falls silent until odometry shows rest, as it does after a freeze.

A first version backdated each command's DDS source time, so that its lifespan would end at its
deadline. Cyclone's source says that a reader counts the lifespan from reception, so this did nothing,
and a test's comment had repeated the wrong guess. Only a `TwistStamped` shows the base a command's age.

## Stamps across a step of the wall clock

ROS stamps with the wall clock. Using the present offset makes an image that crossed a step back look
younger by that step. Keeping the smallest offset of the last few seconds fails for an image held longer
than that. Always taking a stamp's oldest meaning is safe, but an hour's step back stops the robot for an
hour.

Images come in order, so the bridge takes the oldest meaning that is not before the last image's. The
truth is always among the candidates, so by induction no estimate is later than the truth. The bound
must allow equality: otherwise a frozen camera's repeated stamp turns fresh when the clock comes round
again. Over 200 random histories with steps of up to 32 s, no image looks younger and over 95% are
within 1 ms.

A stepped clock inside the test could not show the next fault. In a virtual machine whose real clock was
set back an hour, an idle bridge lost all its peers within 15 s, because Cyclone's timers sleep on the
wall clock. Asserting liveliness every 3 s wakes them, and the same trial then lost none.

## Discovery

Robots that share a network and domain 0 would drive each other's `cmd_vel`, so ROS's default of the
whole subnet is not safe. The first default bound DDS to loopback. It passed every test, since the
tests' peer was on loopback too. A trial on a host with a network interface showed that it found almost
no real node. A tick means that odometry went in and commands came out.

| the other node | loopback only | and the network's address | and calling every 3 s (chosen) | subnet |
| --- | --- | --- | --- | --- |
| Fast DDS, default | | | ✓ | ✓ |
| Fast DDS, loopback | ✓ | ✓ | ✓ | |
| Cyclone, default | | | | ✓ |
| Cyclone as Jazzy sets it for the subnet | | ✓ | ✓ | ✓ |
| Cyclone as Jazzy sets it for localhost | | ✓ | ✓ | ✓ |
| Cyclone, loopback | ✓ | ✓ | ✓ | |

An idle bridge with the chosen setting sent no packet on the network interface.

## Stops

A reliable reader does not hear a best-effort publisher, a best-effort reader can lose a single message,
and only a latched reader gets a stop that was pressed before the start. Any one choice ignores some
stops in silence, so the bridge has all three. A volatile publisher still cannot tell a restarted bridge
of an earlier press, so each stop starts out held.

One word for a whole topic was still wrong in two ways. A node that died after saying false left the robot
with no stop input, and a node that repeated false undid a stop by hand within a period.

| option | verdict |
| --- | --- |
| Hold whenever a publisher leaves | `ros2 topic pub --once` leaves too, so no release by hand would last. |
| Tell a clean exit from a lapsed lease | A node that is shut down cleanly has gone just as much. |
| A topic of its own for releases (chosen) | Exact. It was first passed over because it breaks the documented command. |
| Ask for a short liveliness lease | Publishers with ROS's default QoS would not match, and their stops would go unheard. |
| Tell a hand by its short life | Released as 0.2.0, and wrong. A stop node that said false five times and failed was a hand, and deleted an operator's stop. |

With real processes, a node that repeated at 10 Hz was missed 0.5 s after SIGKILL. One that had spoken once was
missed after 17.6 s and 1.8 m. Cyclone 0.10 can neither cap a peer's lease nor name its process or port. 0.2.0 only
warned of such a source. Now it holds the robot, unless it offers a short lease by itself.

A release names what it ends. One word for all would let a person who clears a fault also waive a dead scanner.

Latching every true whose publisher has gone is simplest, but a robot that is switched off with its button pressed
would need a release each morning. So a publisher that has repeated false is a source, and its successor may speak for it.

## A base that does something else

A recorder on `cmd_vel` passed for a base, so the real one joined at speed. Odometry alone finds that too late:
with 200 ms allowed for lag, the ramp is at 0.6 m/s before a standing base is certain. So the bridge also
withholds the first command after any new subscriber, unless the wheels are at that speed. The guard already
starts from rest after a command that did not leave, and needed no new rule.

One symmetric band around the commands would not do. Loads and skidding turns slow
sound bases, and only excess speed breaks a promise, so the band is a tenth above and a half below.
A fault that cleared itself would let a base with bad brakes drive on between trips of the check, and one that
always latched would strand every robot that is pushed. So only an overrun near a command latches.

On a simulated base with a 50 ms motor and a 100 ms average, a 1 m/s² limiter was named 0.4 s into its first
stop. It had driven 29 m before that stop: its slow start fits within the band.

The check is not in the guard. It only raises the local stop, and its reason goes to the log beside the guard.

## Addresses

Cyclone reads the interfaces once. In a network namespace, a node that knew only an address which came after the
bridge's start never got a command. Starting DDS again only when a topic falls silent would spare the robot a
stop, but the node that cannot be heard may be a stop by hand, so the bridge starts again at once.

## Tasks

A message package would make every user build one, so tasks are JSON in strings. A goal image on a topic of its
own could arrive after its task, so it travels inside. DDS drops what is published before a match, and a bare
"queue" flag would then drive a route with a hole in it. So each task names the one before it.

## A base that never reports rest

After a start or a freeze the guard commands nothing until the base is at rest. The robot called that
braking, so its relay went on lending it slots for plans that could never start.

| option | verdict |
| --- | --- |
| Take rest for granted once the brakes have had their time | A base that is towed, or rolls down a ramp, would get a step to zero. That breaks P4. |
| Halt as soon as the guard is silent | A plan asked for during an ordinary 300 ms stop arrives just when it can start, and would be lost. |
| Halt after a second of silent ticks | Chosen. Ticks are counted and time is not, so a long freeze is not blamed on the base. |

A `send` that blocks looks different and wastes the same: the guard resumes at once, and is late again.

White noise was not the trouble with odometry, since one quiet reading is enough. An encoder that flickers
between two counts never gives one. A mean alone would call a rocking base still, so each reading must also
be slow enough that a command of zero is a legal brake from it. A steady bias cannot be told from a creep,
so it stays the operator's to mend.

## Real ROS nodes

Debian has ROS 2's lowest layers, but neither it nor conda-forge had `rmw` or `rclpy`, so Humble and Jazzy
were built from source. Messages, names and QoS all worked. Discovery did not: under Humble's default
middleware, `ros2 topic pub --once` reached the bridge 2 times in 6, and that includes a stop.

A trace showed why. A new node announces itself by multicast, which the bridge does not hear. It learns of
the bridge at the next call, up to 3 s later, matches at once, publishes, and exits 100 ms on. Its list of
writers would have come a second later.

| option | verdict |
| --- | --- |
| Call more often | The node still matches before the bridge knows its writers. |
| Let Cyclone listen for multicast on loopback | Not tried. Linux hands a socket the traffic of every group that any process has joined, so one default node beside the bridge would let in every other robot's. |
| Listen beside Cyclone, and pass it only announcements from this computer's addresses | Chosen. 10 of 10, and it finds Humble's default Cyclone nodes, which had been out of reach. |

With `ROS_LOCALHOST_ONLY=1`, 2 in 50 were still lost, and 3 in 6 on a badly overloaded machine. In the traces
the node was known early, and its message came before the bridge knew that writer. With `--keep-alive 4`, 48 of
48 arrived. Nodes on a second host, which a node beside the bridge heard, stayed unheard by the bridge.

On Jazzy, each node logged nine warnings about the bridge's missing type hashes, so it now announces them.
A topic whose trouble changed, from silence to a bad stamp, had been reported only as silent.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The base

The bridge publishes no command until odometry shows rest:

- after a start or a freeze;
- when a subscriber joins `cmd_vel`, or any node starts while odometry is late or shows the wheels well behind. Here the robot drives on if fresh odometry
  shows the wheels at the commanded speed.

A robot that stands when a subscriber joins waits half a second more. *Rest* is a reading within `rest_speed` and `rest_turn_rate`, or a half-second mean
within them with no reading over one tick's braking.

### Images

An image's age counts from `header.stamp` less the [camera's lag](../docs/cameras.md#a-cameras-lag). Stamp images and
odometry with the wall clock, in order; simulated time is not supported. A step of that clock never makes a
frame look younger. Stamps are corrected by the greatest lead of the last 5 s, and a stamp that is over 50 ms ahead
is refused. After a second such stamp, the topic is refused until its node restarts or either clock is stepped right. A step of the publisher's clock shows only if it is longer than the time between two messages. For a camera on another
computer, add the most that the clocks can differ to its lag.

### Discovery

DDS has no authentication here, so on a subnet firewall its ports: 250 from UDP 7400 + 250 × domain. The bridge is three
participants: best-effort, reliable and latched. A peer that cannot be reached holds up no other. Keep DDS on UDP and IPv4, with no shared memory:
the bridge tells its own computer's nodes by their packets' addresses, and takes any other for another computer's. So a container on the
robot needs the host's network.

### What has been tried

The bridge runs on Cyclone DDS 0.10, also when that is linked with `-Bsymbolic-functions`, as on Ubuntu. The tests drive it from
Cyclone and from Fast DDS 2.9. Release 0.1.0 also worked with
`rclpy` and `ros2 topic` on Humble (both middlewares) and Jazzy (Cyclone), built from source. The
`diff_drive_controller` settings, and how it reads stamps, were checked against its source, in releases 2.54.1, 4.43.1, 5.19.0 and 6.11.1.
The request for `cmd_vel_timeout` follows the source of both middlewares, and has been answered only by the tests' nodes.

### Discovery

DDS restarts when the computer's addresses change, or when a node that is not on Cyclone comes back after its lease
(20 s by default) has run out. The robot brakes first, and stands for about 11 s. Orders are heard meanwhile, but
tasks may have to be sent again.
