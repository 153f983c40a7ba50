# Which ROS message is an order

Area: orders. Status: replaced by [ros-orders-by-name.md](ros-orders-by-name.md), but for the order of the robot's own nodes.

DDS delivers again: latched history at each discovery, copies through three readers, and repeats from nodes that were
left running. The bridge took each arrival for a new order, and three parts of it guessed at repeats in three ways.
Nine bugs came of that. Now `Rules` holds one table for each topic, by GUID, and has no clock, thread or disk.

## Telling old from new

| option | verdict |
| --- | --- |
| Believe volatile readers, and distrust the latched one | `ros2 topic pub --once` may write before the volatile reader has matched, so a person's lift would sometimes be lost. |
| Order everything by source time | Trusts wall clocks. After a step back, it drops a newer hold. |
| A publisher's first or changed word is an order, and overrules only what stood before it can have been given (chosen) | Clocks can only take that power away: a message with an odd age tightens, and lifts nothing of another's. |

## Dating an order

Arrival says nothing of when a word was given: a radio queues packets, or drops the first of many repeats. Five more bugs
came of that. An order now needs proof that it is later than what it undoes.

| how to tell that messages were lost, and their order | verdict |
| --- | --- |
| Stamps, and which reader brought what | The first version. It kept doubtful "strays" for six readers, could not tell a step back from a history, and saw a loss only in a steady repeater that it had heard since its start. |
| Read the packets as they come in | Needs a table from stamps to numbers, which can miss. |
| DDS's own numbers, from the header that Cyclone hands to a type's decoder (chosen) | Exact. It takes one more function that the program defines in Cyclone's place, and two of Cyclone 0.10's inner headers. The strays are gone. |

After a loss, a word is as old as the last other word, or as its publisher, whose announcement has a stamp too. So a
node that is started again lifts its old self's hold, and a release that was started in an outage lifts nothing later.

| how to date one message | verdict |
| --- | --- |
| What comes best-effort is fresh | True only on one computer. A queue delays it too. |
| Learn each clock's offset, either way | A first message that waited looks just like a clock that is behind. |
| The stamp, less any lead that has been seen, but no earlier than the node's discovery | The second version. A lead shows only in a message that came quickly, so a silent node's lead hid as much delay. A new lead was distrusted for 5 s, which lost a lone order, and an old one was kept for a minute after a step back. |
| Wait for two stamps that agree | A dispatcher with a true clock would have its first task after a park refused. |
| The stamp, as far as a round trip bears it out (chosen) | See below. No lead is learned, distrusted or forgotten. |

One-way stamps give only a least lead, and safety needs a greatest. That takes a round trip, and neither middleware
stamps its replies. So the bridge bounds the wait, and not the clock: what a node sends behind its answer to a ping, it
sent after that ping.

| how to ping | verdict |
| --- | --- |
| Assert the participant's liveliness, or create a reader | Every node of the domain answers, so a fleet that shares one pays the square of its size. |
| Ask a publisher for its count | Nothing ties the answer to the question. |
| Tell one node that the first N entries of an empty list of publishers are gone (chosen) | It must acknowledge N, and N is the time. Cyclone 0.10 and Fast DDS 2.9 both do. The best-effort instance has such a list. |

A message that is sent again is older than its packet. But it is sent again only when asked for, so a packet that names
a number for the first time is a first sending, unless it is a history. The rest are dated by the last count or first
sending before them. That costs an order that was lost on the way its power over another publisher's, even with true
clocks. Keeping a measured lead for those would have let a step forward hide an outage again.

[What a node latches at its start](bugs/remote-order-latched-at-start-ignored.md) comes before any round trip, and keeps its stamp.

The stamp still counts where it is the earlier, since something might hold back messages but not pings. So a clock that
is behind still costs a wait. A node on the robot's own computer, known by its packets' address, is dated by stamp alone.

A first draft lost 2 of 8 lifts by commands that wrote as soon as they had a subscriber, and 7 of 8 by new publishers of a
running Cyclone node. Now a node's acknowledgement of the bridge's own publishers counts as a first answer, idle nodes are
pinged too, and a best-effort copy dates its message even where Cyclone drops it. None of 40 was then passed over.

What is saved carries its time by the wall clock, and no later than the next start. A restraint also keeps its time by
the boot's own clock, or else counts as heard at the new boot's start.

The random histories now have radios that drop or queue, clocks that are behind, instructions and tasks, and allow
0.7 s of doubt where they allowed 3.7. They found five holes in the first draft: a task that was sent again across a
restart, a second old park that unseated a later one, a park that was forgotten when its publisher's next word was passed
over, a release from before a stop's command had exited, and a limit that a crash credited to the wrong publisher.
The one failure of the older rules in 40,000 histories (seed 30624) was real: an order that followed a step back was taken
for a stray, so its repeat 26 s later passed for a new one.

## Nodes that start again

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

## Planted faults

Of 65 faults that were planted in these rules, one at a time, the tests missed 15. New tests catch 14 of them. The
last only lets a park end an earlier one, which does no harm.
