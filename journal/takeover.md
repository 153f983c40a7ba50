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

## Figures

In the simulator, one robot of three is driven at 0.5 m/s for 28 s, by a camera of 15 Hz. Each is one seed.

| round trip, ms | 0 | 250 | 350 | 400 | 430 | 450 |
| --- | --- | --- | --- | --- | --- | --- |
| share driven of what was asked | 1.00 | 1.00 | 1.00 | 1.00 | 0.97 | 0.04 |
| from the request until confirmed, ms | 60 | 560 | 760 | 860 | 940 | 960 |

With 2% loss, a camera of 30 ms and syncs of 8 ms, the share is 1.00 at 350 ms and 0.07 at 400. The death of the steering relay cost the person no distance.
Taking over is two round trips and 60 ms, so it passes 0.5 s at a round trip of 220 ms. The first trip only fetches the order's id, which a desk could ask for while it looks.

As real processes on one machine, taking over and handing back each took about 50 ms, and a whole `leash look` 40 ms. A second look at once took 500 ms, since the robot still awaited the first desk's receipt. It now waits only for desks that the picture was sent to.

Robots and relays of 505061d9 were mixed in as real processes. An old robot could be neither seen nor taken. A robot stood once both relays were old, and once it was itself put back, and in both cases the order outlasted that. The old `leash log` refused format 4.

Two targets are missed:

- **A person's pictures do not come first on a line.** Four other robots share a line with one driver, whose desk is beyond it. At 20 Mbit/s nobody loses. At 8 Mbit/s the person drives 35% of what was asked, and the others 20 m in place of 54.
- **A hundred persons at once cost the other 300 robots 5.1% and 5.4%,** in two seeds, against the same hundred under a hold, with the default pool. The aim is 2%. The cause was not traced. The relay passes on 1,500 pictures a second, and each of the hundred orders goes to every robot and server.

## What is left

1. Book a driver's pictures in `Airtime` before the turns, and let the relay tell the robot how many to send. A driver needs one only every 500 ms less the lag and a margin, and gets every frame. That should help with both misses.
2. Hubs. A relay shows a desk only the robots of its key's site, but no test drives a customer's robot, and a simulated person has no customer's key.
3. A desk with a key for a whole region reads every site each second while it has no robot. That was not tried with more than one site.
4. Only the main camera is shown.
5. After a second jam in a row, a scripted rescue of the example's robot ended in the latched fault `base_overran`. That may be the known bug of robots that are moved after two blocked starts. It was not traced.
6. The lapse after a person lets go is logged as a frame with no answer.
7. The 10 s before a robot is found stuck still count as metres.
8. Words. A look with another site's key waits 5 s and exits with 5, not 2. Status calls a robot that was left standing `parked`. A driver whose key is revoked still reads `driving`, beside the obstacle.
