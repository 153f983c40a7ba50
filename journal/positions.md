# Only the robot knows where it is

Area: orders. Status: current.

**Problem.** The robot's orders, its telemetry, the relay, status and the fleet manager's link each made a position from
the state that goes to the model. They needed two numbers, or three, or three that were not all zero. None asked whether
the numbers were on a map, or how old they were. So a restart of odometry freed a held robot, and `--wait` counted the
wrong robots.

| option | result |
| --- | --- |
| Keep a held robot whose pose jumps. | Not built. It is one more guess, and strands a robot that was carried out. |
| Trust ROS's `frame_id`. | Not built. A frame's name does not say that the site's robots share it. |
| Move a late position on along the heading. | Not built. A state need not have a heading. |
| The config says whether the pose is on the map. The robot widens each area by what it has commanded since its position, and names the orders that bind it. | Chosen. |

**The default is that a robot has no position.** It was at first true in C++ and Python, so that their programs kept working. But the README's own
robot passes wheel odometry, and after a restart it drove 3 m on through a held area while status said that it obeyed. A robot
that wrongly has no position stands too often, and somebody notices. One that wrongly has a position is noticed by nobody.
A `[vda5050]` table could have implied the key. It does not, since a vehicle that reports odometry has the same flaw.

With a camera that lags by 200 ms, a robot at 1 m/s now rests 0.11 m inside a held area, where it rested 0.37 m. With no
lag it rests 0.13 m inside. That is its braking distance, since an order binds a robot once it may be inside. Adding the
braking distance to the width would keep the robot out, but would also hold each robot that passes within that distance
of an edge. That was not built, so the manual still asks for a wider area.

**Costs.** A robot with no map stands under a hold for any area, and is not drawn on the live page's floor. Robots of 0.4.0
and 0.5.0 get no plans under an order for any area: a relay cannot tell which of them have a map. While orders are for
a robot, its heartbeats grow by 2 to 136 bytes. A mark names 16 orders at most. A robot that is inside more areas than
that is counted in all of them, though it obeys only its own.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Areas and positions

- **A position is frozen** if it stays within 0.2 m while the commands lead 0.5 m away. Until the position has moved 0.5 m, the robot adds
  all that it has driven meanwhile. So a robot whose position freezes at an area's edge can enter by 0.5 m more.
  A position that keeps jumping to and fro, by up to 10 m, is frozen once the commands lead 2.5 times as far as it strays.
  Once the robot has stopped with a frozen position, stray positions do not free it. The position must stay clear of that place for a second.
  [A restart](../docs/configuration.md#what-outlasts-a-restart) does not free it either.
