# Booking a customer's line

Area: pacing. Status: current.

Figures are simulated. *The estate* is `bench/estate.py --pod 10`.

## The problem

A shop's robots name a Wi-Fi cell of about 100 Mbit/s, and sit behind a line of 5 to 50. A hub held the line's delay against the cell, took it for a jam, and cut the cell to almost nothing.
Four robots with 48 kB frames on 10 Mbit/s need two thirds of that line. Three such shops had a fresh share of 0.45 to 0.86, and waits of up to 17 s. Cells were already keyed by site.

## What was built

A frame's packets reach the hub at the rate of the thinnest hop. Each frame gives one sample, which also counts the site's other frames that crossed meanwhile.
The second fastest of the last second's samples, of three to eight, is the line's rate. A line that is plainly thinner than the radios takes the place of the site's cells, so the rules for cells
ration it and stagger its frames. Booking it beside the cells was not tried: a frame has one delay, and nothing says which of the two caused it.

Above 35 Mbit/s a frame takes no longer than the path's jitter. One false reading would book a site of 100 robots at a tenth of its line, so faster lines are left to the cells' own cuts.

| change, in order | what it gains by itself |
| --- | --- |
| booking the line | The three shops: fresh 0.95 to 0.98, and waits under 2 s. The estate's 64 robots on its fullest lines: fresh 0.85 and 0.91 became 0.96, and waits of 13 s became 4. |
| a robot paces its parts once a probe shows that a queue dropped the last of them | A lone robot on 2 Mbit/s, behind a queue of 100 ms: a wait of 21 s became 7. Each frame had lost one packet, which was too few to count as an overflow, and took 370 ms for 104. |
| turns on a line aim at half of the longest wait, and [now at a third](estate-scale.md) | On lines at a quarter, the mean longest wait of the two fullest shops that can drive fell from 13 and 14 s to 10 and 11. |
| the choice of batches and ride leaves out a customer's robots that stand for their own line | Under the noise here. [Plans](customers-plans.md) need it. |
| no frame is asked for while one waits for a slot | Not measured alone. A prototype without pods cut unused bytes from 22% to 13%. With pods few frames wait at the hub. |

## What failed

- **Asking for no frame while one waits, at every customer,** lengthened the lapse after a lost zone to 760 ms, against a limit of 700. The rule now holds only on a booked line.
- **Telling the robot's timing of the line's delay at once,** where it otherwise learns 10 ms a frame, gained nothing on eight seeds. Just after a fall the rate reads too low.
- **Admitting only turns that fit whole,** ending overbooked ones sooner, and a lower cost for a later frame each changed nothing.
- **Counting only the wait for a frame's first packet as a queue** hid jams, since frames in parts interleave.

## A line that cannot carry one robot

With `--fault thin-lines`, one shop of four has 48 kB frames on 2.5 Mbit/s. A frame takes 170 ms to cross, so the line carries one every 200 ms, and its plan then drives for about 160.
A robot brakes four times as hard as it speeds up, so it gains nothing from one plan to the next, and creeps. That shop waits 10 to 22 s. Status says that its line cannot carry one robot.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

A [hub](../docs/hubs.md) reads each customer's uplink rate from the spacing of a frame's packets. A line under 35 Mbit/s, and under 55% of the radios' rate, becomes the one
cell of all robots at that site. The hub books 80% of the line at first, and spaces the robots' frames. It follows a change of rate within about 2 s.
A faster line shows only as a queue in the site's radio cells, which the hub then cuts back.

While a customer's line or cell is full, its robots take turns, which aim at about a third of `max_wait_s`. So do the turns in any full cell, while under a twentieth of a relay's robots lack air.
