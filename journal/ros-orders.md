# Which ROS message is an order

DDS delivers again: latched history at each discovery, copies through three readers, and repeats from nodes that were
left running. The bridge took each arrival for a new order, and three parts of it guessed at repeats in three ways.
Nine bugs came of that. Now `Rules` holds one table for each topic, by GUID, and has no clock, thread or disk.

## Telling old from new

| option | verdict |
| --- | --- |
| Believe volatile readers, and distrust the latched one | `ros2 topic pub --once` may write before the volatile reader has matched, so a person's lift would sometimes be lost. |
| Order everything by source time | Trusts wall clocks. After a step back, it drops a newer hold. |
| A publisher's first or changed word is an order, and overrules only what stood before it can have been given (chosen) | Clocks can only take that power away: a message with an odd age tightens, and lifts nothing of another's. |

Cyclone gives no sequence numbers. `Sequence` believes a reader that brought the publisher's last message, whatever
the next stamp says, and any stamp that is higher than all before. The rest are strays, which can only tighten. A first
version forgot strays at the next message from any reader. The random histories found the hole at seed 13: after a step
back and one lost packet, a lagging reader's false cleared a newer true. At seed 6985 they found that new readers
after a step back could all stay out of step, so a best-effort reader now takes over after a second of strays.

A node that is started again has a new GUID, and its first word is an order. Nothing tells it from a person's command.

## Releasing twice

| what lets a publisher release again | verdict |
| --- | --- |
| 3 s of silence, as in 0.3.0 | A pause of either process, or `ros2 topic pub -r 0.2`, undoes a stop. |
| Silence, timed only while the bridge listens | A pause of the publisher still does. |
| Silence, unless it has been seen to repeat | A slow repeater's second message still does. |
| An empty message (chosen) | Exact. A node with a release button needs one more line. |

## Lost sources

Matching each lost source with a successor needs a memory of every GUID, and one newcomer used to excuse them all. But
sources are intervals of time, and each has a successor just when as many run now as ever ran side by side. So that
number is all that is kept. A node whose new self starts before its old one ends raises it, and needs `without`.

## Waiting to be sure

No message says that all nodes have been found. Both middlewares announce themselves, and offer lost messages again,
within 3 s. A wait of 4 s was too short: over 42 restarts, a Fast DDS node's latched hold came after 0 to 4.0 s, since
that node may take another second to list its topics. So the robot stands for 5 s after a start or a pause.

Saved orders do not depend on that wait. An order that was given while the bridge was down, by a node that stays out of
reach for longer, is obeyed when it is found.
