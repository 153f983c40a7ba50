# Taking orders by VDA 5050

Area: orders. Status: current.

## The problem

Each site had to write a channel of its own for tasks. An earlier prototype was an agent of 51 lines in the robot's Python. It ran a three-node order
from `vda-5050-lib`, with no updates, horizons or actions. It used the robot's own hold and limit, so either side lifted the other's. After its
broker died, 59 of 100 robots kept a saved speed limit.

The design follows the text of the standard's release 2.1.0. Release 3.0 exists, and was not built.

## Decisions

Only the last row's other way was built and seen to fail. The rest were argued.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How much of the base is in the task queue? | One task. `Tasks::follow()` swaps in the next under one lock, with no brake. | The whole base, as in the prototype. A model's `done` would start the next edge before its speed limit stood, and one cancelled task would skip a waypoint. |
| What shows that a node is reached? | The position in the frames. | The model's `done`. A fleet manager gives the floor behind `lastNodeId` to other vehicles, so a wrong `done` could cause a collision. Many models have no `done`. |
| What does a stuck order look like? | Its nodes stay, with a fatal error. | Dropping them. An order with no nodes left reads as done. |
| What outlasts a restart? | The pause. So the pause and the edge's limit are two sources in `orders/sources.h`. | The limit too, which is the prototype's bug. The order too: the robot may have been moved. |
| Retained and repeated messages | Refused by MQTT's flag and by their ids, but for a pause. | By their timestamps, which come from another computer's clock. |
| What is `paused`? | The fleet manager's own pause. | Any hold. A manager whose `startPause` was lost would then believe that it stood. |
| Connecting | libmosquitto's blocking call, on a thread that an exit abandons after 2 s. | Its asynchronous call. By the source of 2.0.11, that takes a refused TLS connection for one in progress. It also blocks for the name's look-up. |
| When does `cancelOrder` clear the nodes? | Once the robot stands. | At once, as first built. The unit tests passed. `vda-5050-lib` then reported the cancelled order as **done**, since it saw no nodes while the cancellation was still running. |

## Cost

Pacing is untouched, so no simulated figure changes. A robot with the table has two more threads, which took 0.13% of a core while it drove and sent five states a second, on a busy machine. The tick thread gains one reading of the clock and one
atomic store, which tell when the robot last stood. At 1 m/s and the default tolerance, a slow edge's limit begins about 1 m before its first node, and ends 0.5 m after its last.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### How an order is driven

| subject | rule |
| --- | --- |
| the first node | The robot must be within its `allowedDeviationXY` or `node_tolerance_m`, whichever is more. At the last traversed node, half a second's drive is allowed besides, for braking. The robot then reaches the node as it does any other, but goes back to a node that it has traversed only for an action or a heading. |

| subject | rule |
| --- | --- |
| `maxSpeed` | A [speed limit](../docs/promises.md#a-speed-limit-at-run-time) that also [slows turns](../docs/vda5050.md#turns-on-a-slow-edge). It begins early enough to brake for the edge, and ends once the robot has left the range of the edge's last node, or stands at the end of its base. It also holds where a detour, or the way back, is nearest to that edge, within `max_detour_m` of its ends. |

### Restarts and old messages

| event | what happens |
| --- | --- |
| The robot exits, or dies. | `connection` says `OFFLINE` once the `Robot` is closed or destroyed, or its program calls `exit()`, and otherwise `CONNECTIONBROKEN`. |
| The broker hands over a retained message. | It is refused, since its age is unknown. Only `startPause` is obeyed. A message that is retained while the robot is connected must be dated within 5 s of the robot's clock. |
| An old message comes again, as from a bridged broker. | Only `startPause` acts. Through restarts, a robot remembers each topic's last 32 messages, and then refuses one whose `timestamp` is before most of theirs, unless that is within 5 s of its own clock. So give a message that is sent again a new `headerId`. |
| An id is used again. | Only `startPause` acts, and a `cancelOrder` with a new `timestamp`. Until it restarts, a robot remembers 2,000 ids of orders and 2,000 of instant actions. |

Each refusal is on the robot's console, and in the state's `errors` until an order is accepted and a state has carried the refusal.
The state keeps the last 32 refusals of orders, and the last 32 of instant actions.

| event | what happens |
| --- | --- |
| Another broker sends an old connection's will. | The robot says `ONLINE` again, if the access lists let it read its own `connection`. |

| event | what happens |
| --- | --- |
| The broker is lost. | The robot drives to the end of its base and stands. It dials again each second, at each address of the broker's name, and then reports its state. A silent loss is noticed within 30 s. |

### Turns on a slow edge

No point of the robot passes `maxSpeed`. Leash takes the farthest point to be `length_m` ahead of the axle and half of `width_m` aside,
and slows each plan along its path. A robot of 0.8 by 0.5 m turns on the spot at 0.24 rad/s on an edge of 0.2 m/s.

### Updates, and tasks of the robot's own

| subject | rule |
| --- | --- |
| an update | The robot must be within `max_detour_m` of the end of its base. The joining node may gain actions, but none that it has already under another id. A robot that has left the node drives back before it acts. |
| a node's actions | Each is a task named `ORDER/ACTION`, and begins only once the order's message is saved. They run one after another, whatever their `blockingType`, and end by `finish_task`, or by the model's `done` once the log has that. The model may move the robot meanwhile, up to `max_detour_m` from the node's range. |

The robot's own software stays in charge. After `insert_task`, the order goes on if that task left the robot within `max_detour_m` of its way,
and an action goes on only at its node. That also holds for a robot that was moved during a pause or halt. `cancelOrder` does not end such a task. A task from `queue_task` can also run between an order's steps, so
queue none during an order. After `set_task` or a park, even at the end of the base, the order is stuck. So it is if `cancel_task` removes the order's task.
A new order ends a park, so use a hold to keep the robot from all orders.
A robot with tasks of its own and no order is in the mode `MANUAL`, and takes no order.
