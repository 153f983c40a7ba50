# A ROS publisher is trusted on evidence alone

Area: orders. Status: current.

## The problem

The bridge doubted a publisher of restraints only after listed mishaps, and a timer ended most doubts. Six ordinary faults lost a hold or a limit
with no stop. Each new mishap would have needed a rule of its own.

## The choice

The publisher states the fact. A reliable writer's heartbeat has the number of its last message. A message that comes best-effort is its
publisher's last. The bridge reads both from the packets, and the robot drives only while that number has been heard, by a count that is later than
the last pause, loss or match.

- **A count has a date.** A packet came after its socket was last seen empty. So no backlog passes for news, and no other computer's clock is read.
- **The bridge can ask.** A quiet writer sends no heartbeat once all is acknowledged, but sends one to each new reader. So the bridge opens a
  reader for as long as it lacks a count. Cyclone 0.10 and Fast DDS 2.9 both answer, as `test_a_quiet_publishers_count_shows_whether_a_limit_was_missed` shows.
- **Latched readers have their own instance,** since Cyclone applies one reader's GAP to all of an instance. For the same reason the asking reader
  is opened among the best-effort ones.

## Options that lost

These were reasoned through, and not built.

| option | why not |
| --- | --- |
| Count a GAP as a loss | Heartbeats show every loss that matters. A skipped message with a later one heard is superseded. |
| Have every quiet publisher speak again after a pause | A person would be needed after each pause, though nothing was lost. |
| Wait for the publishers that were saved | A restarted node has a new id, so each reboot would need a person. |
| Stand at once at each dropped packet | Steady drops of images would park a robot whose limit is repeated. It stands after 0.5 s with no fresh word. |

## What it costs

- The robot stands for 10 s, not 5, after a start, a restart of DDS or a pause of over a second.
- A new publisher halts the robot until its count comes. A best-effort publisher does so until it first speaks.
- An unlatched order from before the bridge's start is a stop, until its node speaks or a person releases it.
- A third DDS participant, and one `poll()` for each packet.

## What is left

A node that is cut off sends the bridge exactly what a node with nothing to say would, until its lease ends. It then looks like a node that has died.
Its order is obeyed, or missed with a stop, once it is back. A node that speaks and exits while the bridge is down sends the bridge nothing.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Orders that may have been lost

The robot drives only while the bridge has heard the last message of each publisher of holds, limits, instructions and pins. Silence
does not show that. A reliable publisher's DDS tells the number of its last message, with no work by the node. A best-effort publisher must speak again.

| after | the robot stands | until |
| --- | --- | --- |
| a start, a restart of DDS or a pause of over a second | at once | every publisher's last message is known to be heard |
| a publisher appears, or comes back | at once | that publisher's is, which usually takes milliseconds |
| the kernel drops packets | after 0.5 s | each affected publisher's is |
| a message is known to exist, and DDS does not hand it over | after 0.5 s | that message, or a later one, is heard |
