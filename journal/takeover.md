# Letting a person drive

Area: robot. Status: current.

## The problem

A learned policy gets stuck. A trial as a new user found no picture in the office, and no word of a robot whose wheels spun for three minutes. The only way to drive it out was to pose as a model server and pin the robot to that.
The guard suited a person well, but all around it failed:

- An idle desk answered fastest, and took the whole fleet. With two robots pinned to it, one stick moved both.
- A rollout outranked the pin, and drove the robot back into the kerb. Another pin displaced the person without a word.
- A held or parked robot sent no frames, so nobody could look first.
- A desk that answered each frame with the latest stick drove at a round trip of 2 s, while the log said 0.426 s.
- The person counted as a bad GPU, and as a lagging version.

## Who has the robot

| option | why not |
| --- | --- |
| A pin to a version that is the person | Tried, as above. |
| The robot keeps its driver on its own disk, and relays only forward | One writer, and no quorum. But a robot with an empty disk, or one that is put back to 0.5.0, returns to its model. It would also be a second mechanism beside the orders. Not built. |
| A new kind of order | Old relays refuse to take it, and each piece of code that asks "is this a hold?" has to learn of it. Not built. |
| A renewed order that turns into a hold | Renewals need clocks that agree, or a write each second. A robot with no fresh plan stands anyway. Not built. |
| **A hold with one more field** | Chosen. |

The book, the quorum and `spec/orders.pml` did not change. Relays withhold the model's plans as for any hold, and a node of 0.5.0 that does not know the field just holds the robot. Only the new robot reads it: if exactly one takeover binds it, that order is a speed limit and names the driver.

**Two takeovers are two holds.** Books merge in any order, so two people can always take a robot at once. A rank would pick a winner, but could pick the one who came second, after the first was told that the robot was theirs. So the robot stands, and both are told.

**Taking a robot from someone gives a new order first, and lifts the old once the robot has both.** The first idea was that a contested desk simply lifts its rival. Two desks that did so at once would lift each other, and the model would drive.
A desk now lifts only orders that it saw before it gave its own. Two orders cannot each precede the other, so one always survives. For the same reason no desk backs off by itself.
The first page did have a button to give way. Another tester pressed it at both desks, and the model drove. A contested desk can now only leave the robot, or take it from the other.

**A change of driver begins the instruction anew.** That already ends the lease and voids every earlier frame, so the guard needed only one more comparison, of the plan's driver. A person gets an instruction with no text if there is no task.

## Tying a command to what was seen

The page sends a command only from the callback that draws a picture, and names that picture. The desk sends it the next picture only after that, so none queues for a slow tab. A frozen or hidden tab sends nothing.
A command is one step of 500 ms from the capture, so it stays that short where a model's lease was made longer.

The age on the page is an upper bound from one round trip, and compares no clocks. It includes the way back to the robot, which makes it the age that the gate would find.

## The log

A reader of 0.5.0 would show a person's plan as a model's with no name, so such a log needs a new format. Raising the format for all logs would have made every upgraded robot unreadable to old tools, for a feature that most boots never use.
So only a segment that names a person has format 4. The writer opens it with the takeover's own record, before any plan waits for the disk.

## Pictures

A robot keeps a copy of its camera's last picture, so that a look works after the camera has died. Simulated robots do so only while someone looks: 8,000 of them would copy 2.9 GB for each simulated second.

No heartbeat says that a robot can show pictures. That would have changed the bytes on every simulated radio, and so every seeded figure. An old robot shows only as one that its relay hears and that does not answer. The desk gives no order for a robot that has not answered.

## Finding a stuck robot

The robot judges this itself, from the ticks that plans drove while its position stayed. A count of seconds would have named every robot that waits for a turn.
Giving the same task anew does not restart the count, since a dispatcher that retries would hide the robot.

A robot with no position whose model stands could be called stuck from its commands alone. It is left as not known, so that the word means one thing.

Three jams stop a robot until it gets a task anew. That has a cost: a collision monitor that holds the wheels for 15 s looks the same, and such a robot used to drive on by itself.

## What the tests caught

- The search found that a relay passed a person's plans to a robot under another hold. The robot refused them, but the orders promise that none is sent. The relay now counts the holds.
- The simulator's relays confirmed no takeover, since they had no operator in their keyring. The audit's rule begins at a confirmation, so it passed every run without judging any. Each test now requires a confirmation.
- A desk that had handed back still showed its own takeover as another's, until the robot's next answer. A simulated person took the robot "from" that, and so from the real owner. Handing back now ends only once the robot says so.

## Taking over in one round trip

The first version took two round trips and 60 ms, since the first only fetched the order's id. A desk now fetches one from each relay while it looks.
The request goes by itself, since a relay answers it as the start of an order: without a large book, and naming only the voters.

An id that nobody uses is a gap in its series, which every book then carries for good. So a desk that hangs up says that its id is unused, and the relay gives it to the next caller. A desk that crashes still leaves a gap of a few bytes.
Any order voids all spare ids, since relays then pass theirs on. One trap: "an order with no id has gone nowhere" became false for a moment, so the desk copies the id as it sends the order.

**A relay could deal one id twice.** If it missed the order that used its id, and did not hear the other relays, it dealt that id again, to the desk or to the next caller. The second order then passed for the first: of six holds, four stood.
The desk's list of spent ids guarded only its own spares. Now a desk dials anew any relay that dealt an id and has not taken the order, since a new link has no id kept for it. That was shown in virtual time. With real processes it could not be made to happen.

| round trip, ms | 0 | 250 | 350 | 400 | 430 |
| --- | --- | --- | --- | --- | --- |
| from the request until confirmed, ms, at first | 60 | 560 | 760 | 860 | 940 |
| now | 60 | 310 | 410 | 460 | 490 |
| share driven of what was asked | 1.00 | 1.00 | 1.00 | 1.00 | 0.93 |

That is one simulated robot of three, at 0.5 m/s with a camera of 15 Hz, and the same with two relays and with four. At 450 ms the first version drove 0.04. With 2% loss, a camera of 30 ms and syncs of 8 ms, it drove 1.00 at 350 ms and 0.07 at 400.

## A hundred people at once

They cost the other 300 robots 5%, against the same hundred under a hold. The report showed that all four relays had come to steer, where one does under the hold. So the relay had been short of processor time, and had called up its reserves.
Two things loaded it:

- **Each order sent the whole book to every robot and server,** at once and again after 15, 30 and 60 ms. A takeover now hurries only its own robot. The others get the book at most each 450 ms. With 30 takers, 90 robots received 7.1 MB, and now 0.9 MB.
- **A driver got every frame.** A lease outlasts the loss of one frame if two gaps and the lag fit in it. So the robot sends every other frame at 15 Hz while the lag is under 220 ms, and every frame beyond that.
  The lag is the least of late. A mean would rise with a queue that the frames themselves made, and so call for more frames.

| seed | 1 | 21 | 22 |
| --- | --- | --- | --- |
| the others' metres in 40 s, beside a hold | 2,207 | 2,211 | 2,216 |
| beside a hundred drivers, at first | 2,098 | | |
| now | 2,196 | 2,208 | 2,207 |

That is a loss of 0.5%, 0.1% and 0.4%. The two changes were not timed apart on this fleet. Five pictures a second would have been enough for the lease, but a command leaves only as a picture is drawn, so the stick would lag by 200 ms.

## Pictures first

A relay adds what a robot sends for people to the standing load of its cell and of the line, beside the heartbeats. Turns share the rest. The relay cannot tell where a desk is, and takes it to be beyond the line.

On a site's own thin line, the person drove almost nothing. One cause was plain: the relay paced a picture's parts only at its sweep, and not when they were due.
The other is that frames to far servers are paced until a short queue loses one part in nine, and a picture that meets them is lost with them. Four other robots, 8 Mbit/s with a queue of 30 ms, and seeds 1 to 8:

| a picture is booked as | share driven of what was asked | the others' metres |
| --- | --- | --- |
| its size | 0.61 | 120 |
| twice that, only in spacing the frames | 0.73 | 126 |
| the same, and the picture waits for a clear line | 0.80 | 130 |
| twice, also as standing load | 0.85 | 128 |
| three times | 0.96 | 140 |
| three times, and the picture waits | 0.98 | 137 |
| four times | 1.00 | 135 |

The others gain too, since less is lost and sent again. Making the picture wait was not worth its code.

Eight seeds were too few. A run either drives nearly all that is asked, or falls to about 1.5 pictures a second and stays there, and any change of packets draws that anew. Seeds 11 to 16 gave 0.90, 0.97 and 0.84 on three builds.
So it was measured again, after hubs had come to book their customers' lines. Each cell has the share, the runs under 0.8, and the others' metres.

| a picture is booked as | seeds 21 to 44 | seeds 51 to 82 |
| --- | --- | --- |
| three times its size | 0.74, 9 of 24, 126 | 0.83, 9 of 32, 130 |
| four times | 0.74, 9, 123 | |
| five times | 0.79, 6, 118 | |
| **six times** | **0.86, 3, 113** | **0.93, 3, 111** |
| eight times | | 0.92, 3, 81 |

**So one run in ten still starves at 8 Mbit/s.** A larger booking only makes that rarer, and the cause was not traced. A customer's line is booked apart, and this factor does not touch it.

Below are the means, with the others' metres in brackets. With nobody driving they make about 150. "At first" is of seeds 11 to 16. "Now" is of seeds 51 to 66, or to 82 in the first row, and 11 to 16 for the cells.

| what five robots share | at first | now | the worst seed |
| --- | --- | --- | --- |
| a site's own line of 8 Mbit/s | 0.14 (139) | 0.93 (111) | 0.05 |
| of 6 Mbit/s | 0.00 (20) | **0.34** (31) | 0.00 |
| a customer's line of 8 Mbit/s to a hub | 1.00 (121) | 1.00 (142) | 1.00 |
| of 4 Mbit/s | 0.79 (12) | 0.93 (31) | 0.80 |
| a radio cell at 13 Mbit/s | 1.00 (125) | 1.00 (148) | 1.00 |
| at 7 Mbit/s | 0.81 (37) | 1.00 (50) | 0.99 |

The person asks for 0.5 m/s from beside the servers, and is counted for 40 s. Before hubs booked a customer's line, the person drove 0.95 at 4 Mbit/s and the others 19 m, on seeds 11 to 16.

**At 6 Mbit/s on a site's own line, the target is missed.** That queue holds 22 kB, which is less than one picture, so every message goes in parts. The line drops 20% of its bytes, and the relay's estimate of it climbs to 9 Mbit/s.
The other robots lose over half of their metres there with no person at all. The estimate goes by delay, which a short queue hides. It should go by loss too.

## Both sides of an estate

The vendor and a customer each write only their own book, so neither desk could end the other's takeover. The vendor's desk could have written in the customer's book, but ids are dealt before a relay knows the robot.
So a hub lets either side lift one kind of the other's orders: a takeover of that customer's robot.

## A queue that does not forget

A relay forgets a link after 5 s, and a robot that asked for help and then died left the queue. The relay now keeps its plea for an hour. But that robot may only have moved to another relay, and been helped there.
So a desk names such robots to every relay, one that steers it answers, and the latest word stands. The last report of a relay that has fallen silent is treated in the same way.

## Small things

- **`base_overran` in a rescue** had nothing to do with the second jam, as was first guessed. The example's body showed it: a robot that meets the pane aslant is swung square to it at 1.3 rad/s for 0.3 s, with no turn commanded.
  For a while such a turn only halted the robot, if it began while the robot was told to keep its speed, and had lost a quarter of it. That was taken back, since one wheel of the swung robot all but stands, exactly as with a dead motor.
  On a bench with a track of 0.44 m, at 0.6 m/s for 18 s, a dead motor latched the fault after 0.05 m and 0.2 rad. With the excuse it never latched, was tried five times more, and went 0.32 m and 1.4 rad. So did a weak and a reversed motor.
  Three jams end that for a model, but not for a person, and a new task starts the count anew. Swapped wheels, both reversed, a runaway turn and failed brakes latched either way.
  Without the excuse, the example's rescue succeeded in three runs of three. After an aslant hit, a person clears the fault with an order.
- **Spinning wheels** count for 2 m, in place of 10 s. A sound localiser may show no move for that far. Holding metres back until the position moves would be exact, but would bring them in lumps, and rates above the top speed.

## As real processes

As real processes on one machine, taking over and handing back each took about 50 ms, and a whole `leash look` 40 ms. A second look at once took 500 ms, since the robot still awaited the first desk's receipt. It now waits only for desks that the picture was sent to.

Robots and relays of 505061d9 were mixed in as real processes. An old robot could be neither seen nor taken. A robot stood once both relays were old, and once it was itself put back, and in both cases the order outlasted that. The old `leash log` refused format 4.

## A trial from outside

A tester who had written none of this freed a robot from the page by the manual, at a site's own relays and at hubs. Then came seven runs of four to seven minutes, with two to four relays or hubs, two robots and three desks, each in a network namespace.
The desks took, took away, abandoned and handed back at random, and drove by pictures of any age. Each command's speeds named its desk and its picture. Meanwhile nodes were killed, wiped, paused, split and cut off one way, and holds came and went.
There were 687 faults, 478 confirmed takeovers and 110 holds. Of 55,000 ticks that persons drove, none began over 0.49 s after its picture, ran under another's takeover or a hold, or was logged under another name.

The judges were too kind. One person's taking a robot away excused every other person, and nobody asked whether a driver had a takeover at all. The search gave every robot 8 s more to recover if the fleet had a person.
With that wait limited to the robot that is being handed back, a hand-back that met restarting relays showed as 3 s of standing. The desk had waited a second after each refusal, and now waits 0.2 s.
One more of 700 seeds was late, by the handshake of a desk 480 ms away, so the judge allows four of the desk's round trips.

## What is left

1. A site's own line whose queue is shorter than a picture, or hardly longer, as above.
2. A desk on the site's own network does not cross the line, and is booked on it all the same.
3. A desk with a key for a whole region reads every site each second while it has no robot. That was tried with only two sites.
4. Only the main camera is shown.
5. A relay that restarts forgets the robots that fell silent while they waited.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The queue, and the desk's states

| a robot that is | means | until |
| --- | --- | --- |
| stuck | Plans have driven it for 10 s, and its position has stayed within 0.3 m. Its wheels may spin, or its model may stand. Waiting for a turn or under a hold does not count, and below a limit of 0.1 m/s it takes longer. Of what its wheels turn meanwhile, only the first 2 m count as driven. | it moves 0.3 m, finishes its task, parks or is taken over |

A robot that falls silent stays in a desk's queue for an hour, as `unheard for 40 s`, unless its relay restarts. Status lists it among the unheard robots.
If a relay or a site does not answer, the page names it, and lists its robots as they last were. In Python, `desk.mute_relays()` names it.

The driver is sent about 8 pictures a second, and an onlooker about 5. Beyond a round trip of about 200 ms, the driver gets twice as many, so that the loss of one does not stop the robot.
Pictures use no GPU. At 24 kB each, a driver takes 1.5 or 3 Mbit/s of the site's radio and line. The relay books that first, and the other robots share what is left.
At a site with relays of its own and far servers, driving needs a line whose queue holds a whole picture with room to spare. With 24 kB, one rescue in ten still stalls at 8 Mbit/s, and most do at 6. On such a line, send smaller pictures.
