# Restraints have owners, and other computers name what they lift

Area: orders. Status: current.

## The problem

[The last design](ros-orders.md) tried to recover the order of cause among anonymous messages, across lossy radios, wrong clocks and
restarts. It had grown to nine mechanisms, and seven scripts still showed it wrong. These are from 0.4.0, with real processes, at 0.5 m/s:

| trigger | 0.4.0 | now |
| --- | --- | --- |
| A node starts in an outage with its clock 8 s ahead, and latches false | 2.50 m in 5 s after a later hold | 0 m |
| A radio queues a stop node's words for 2 s, but not its answers to pings | 0.38 m over 1.3 s after the press | 0 m: that node never permits motion |
| A stop node's clock steps forward as pings are lost | full speed 1 s after the press | likewise |
| A last limit of 0.1 m/s is dropped behind images in a pause | 0.4 m/s | a stop |
| DDS drops a last limit, and there is no stop topic | 0.45 m/s under a limit of 0.1, in each run of 8 trials | a stop |
| A leased stop node that speaks only at changes, and a pause | the robot stands until it speaks | the lease never counts, and the robot says so at once |
| A Python robot is restarted under a hold | it drives | 0 m |

A ping proves only that pings are quick, so no mend of the dating could be right. The messages did not hold the fact.

Besides, the host had one limit and one hold, with no owner. A fleet's order could not have been added: lifting it would have lifted the robot's own.

## Who may undo what

| option | verdict |
| --- | --- |
| More bounds on other computers' clocks | Four of the last 60 commits did that, and each left a case. |
| Tokens: the robot publishes a count at 10 Hz, and a forwarder on each other computer quotes it | It would keep remote stop nodes. It was put at 450 lines, to delete 290, and needs one more process on each computer. Not built. |
| Every publisher is an owner, on the robot too | The simplest. But `ros2 topic pub ... false` on the robot would stop lifting a hold, and Nav2 could not lift its old self's limit after a restart. |
| Each publisher elsewhere is an owner, and the robot's nodes together are one (chosen) | No program on the robot changes. Their stamps are on the bridge's own clock, so the old rules for them stay, in `LocalStamps` and `OrderTopic`. |

An id is a random number for the boot, and a count. It is not saved. A saved id would let a lift outlive a crash in which a later restraint
was lost, and reading the state again costs little. A repeat renews the id too. Otherwise a person who said "hold" again, on seeing a lift
in the radio's queue, would be overruled by it.

A publisher elsewhere may still end its own hold with a bare false. DDS numbers its messages, so that false is surely the later, provided that
the number of its last true [is saved](bugs/kill-lifts-other-computers-hold.md).

Naming only parks would have let a delayed task replace a later one, which [had been a bug](bugs/older-task-replaces-slow-clocks-task.md).
So a task from elsewhere also names another publisher's open task, and a pin another's pin. The cost is that a second
`ros2 topic pub` of an instruction, from a laptop, is passed over while the first one's task runs.

## Stop nodes

Counting the sources of a topic needed successors, waivers that became permanent, and saved counts. Now a topic has one node. Two side by side
are a saved stop, since which of them is missing later cannot be told. `StopTopic` no longer saves anything of its own.

## Orders that may have been lost

The journal said that a message whose every packet is lost "leaves no trace". In a pause it does: the kernel counts what it drops.

| option | verdict |
| --- | --- |
| Stop whenever a publisher leaves | Every `ros2 topic pub` does. |
| Stop if one leaves around a pause or a drop | It misses a best-effort publisher that stays, and never repeats. |
| That, or if a best-effort one is then silent for 2 s (chosen) | A reliable one that stays sends again, and a repeater heals the stop itself. |
| A third instance of DDS, for images alone | It would end most such drops, for more threads and ports. Not built. |

A pause of over 5 s counts as a loss too, since nodes then give the bridge up, and only a latched word comes again.
Only sockets that have carried messages count. A first draft counted those for discovery too, where the filter against other computers drops packets all day.

## Cyclone's insides

The bridge replaced four of Cyclone's functions. With Cyclone 0.10.2 linked `-Bsymbolic-functions`, as Ubuntu does, none of the replacements
was called, and the bridge refused to start. No setting or public call gives a socket filter, a send that never waits, a packet that DDS
drops, or a message's number.

| option | verdict |
| --- | --- |
| Order a publisher's messages by stamp, with no numbers | A step back of its clock would drop a newer hold. |
| A type of our own, through `dds_create_topic_sertype` | Its decoder is handed Cyclone's inner structures all the same. |
| Define the C library's `socket`, `recvmsg` and `sendmsg` (chosen) | Cyclone must call those, however it is linked. A table from stamps to numbers replaces the decoder. |

Every `sendmsg` in the program passes through those functions, Leash's own links' and the tick thread's too. They first looked the socket up under a
mutex that DDS's threads also took. It is now an array of atomics, by descriptor.

The table of stamps had been turned down because it can miss. It misses only for a message that came in no packet, as by shared memory. Such a message
now counts as another computer's, so it can restrain the robot and permits nothing. All the bridge's tests pass on a Cyclone that was built with that flag.
Ubuntu's own package was not tried.

## Saving

The robot's own hold and limit keep their files, and a signal handler can still set them, so there atomics are the truth and the `Set` follows.
Other owners' restraints are one JSON file. A stricter one is written at once, and a raised limit within 5 s. If neither folder takes a
stricter restraint, the robot halts. [Earlier](restraints.md) it drove on, in the belief that such a disk fails the log too. A disk with no
inodes left does not.

Each change of the hold cost two syncs, without bound: a Python robot that changed it 48 times a second made 95 syncs a second for that, beside
the log's 11. Lifts are now saved in bursts of eight, and then every 5 s. A robot that is killed meanwhile comes back held.

## The cost in metres

None in the simulator or with sound nodes: no tick or plan is handled differently. A remote stop node, a leased one or a shared topic now costs
every metre until it is mended. A best-effort publisher that does not repeat costs a release after each drop.

## Wrong guesses

Every packet of a message was taken to carry its stamp. Cyclone stamps only the first, so a task of 60 KB from the robot passed for another
computer's, and was refused.

The first port of the test for a limit lost behind images passed on 0.4.0 too. The rig's small picture never filled the socket.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### On the robot

- **A repeat lifts nobody else's hold or limit, and ends no park.** To lift one, a node whose last word was false says true, and then false.
  A node may give its last instruction or pin again after 3 s of silence, unless it has ever repeated itself needlessly.
- **An order undoes only what the robot had heard before the order was given,** by its stamp. After a lost message, the order counts as
  given when its publisher last said something else. A latched message that is over 5 s old lifts only its own publisher's hold or limit.
- **After a restart,** the last latched instruction and pin are obeyed once more. So is a repeated instruction, unless it was done.
- **After a start, a restart of DDS or a pause of over a second,** the robot stands for 10 s while every node is found. Of the orders that come
  meanwhile, the strictest stands, and a park wins.

### From another computer

| to | send |
| --- | --- |
| end a park, or replace or interrupt another publisher's task or a fleet manager's order | A [task](../docs/ros.md#tasks) with the `tasks_id` of `leash/state` as its `replaces`. Or queue it `after` the park's own task. |
| give an instruction | The same message, but it replaces only its own publisher's instruction or park, or a task that has ended. |

**After a crash or a power cut, a publisher may be unable to raise or lift its speed limit for some seconds.** Keep publishing, or send the limit's `release`.
This happens only if restraints had changed quickly over eight times in the last 5 s. The bridge is then unsure which messages it has heard, so the
next 64 can only lower the limit. That takes 6 s at 10 Hz, and up to about 20 s for a publisher that sends over 64 in 5 s.

### Stops and releases

- **Repeat its word** at 2 Hz or more. Use 10 Hz. It is missed three gaps after its last word was sent, but between 0.5 and 0.9 s. A liveliness lease does not count.

Any other publisher's true is a *stop by hand*, and so is a publisher that exits unheard, or a node that turns to true after it was missed. The stop outlasts a restart, and ends when you release
`stop`, or when that publisher says false on the robot.

A release with no id must be fresh. A publisher gives each one only once, so a command that is left running undoes no later stop. A node with a
release button therefore sends an empty message before each release. The bridge refuses such a release in the 10 s after a start or a pause, and if it
was sent before the restraint began, or before the stop's command exited.

### Old and repeated tasks

| key | meaning |
| --- | --- |
| `id` | Required and unique. Alone, or in a repeated message, it asks for the task's state. A repeat may add `finish` or `cancel`, and is refused if it differs otherwise. |

**A task that may be old is refused.** Say that a dispatcher sends task 19, a person then parks the robot, and the task arrives after the park. The task may have been
[given](../docs/ros.md#which-order-counts) first, so it changes nothing. The same holds after another publisher's instruction or task. Give the task again with a new id, or with
`replaces`. Sending the same message again does not help, and starts no task that was replaced: each publisher's last 32 tasks with no `after` keep the time at
which they first came, also through a restart. Once a task of a route is done or cancelled, no repeat starts that route again. A park that may be so old is obeyed, but no task can be queued after it.

**Any other refused message parks the robot,** if it may have been meant to replace all tasks. Such a message is too large or not JSON, has a misspelt key, has a
null or an empty instruction, or gives a known id another instruction.

A [fleet manager's](../docs/vda5050.md) tasks are in the list too, with ids like `ORDER/NODE`, and their ends and answers are published.
A message can finish or cancel such a task, or change its priority. A new order makes `last` null.
