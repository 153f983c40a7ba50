# Thin lines, slow cells and long outages

Area: radio. Status: current.

## The problem

The search's check bore six fleets as known failures, and 12 of 160 new fleets with radios or places failed. A route that grew by 40 ms cost the site of `bench/faults.py` 176 m, against a target of 120.
A trace of each relay's turns, cells, line and tiers, once a second, gave the causes. All figures are simulated.

| fleet | what the trace showed | the rule that was wrong |
| --- | --- | --- |
| 42, 53, 55, 92 | The cell was jammed from the first second, with or without faults. | `uplink = "all"` asked for every frame, however little air there was. |
| 92 | Robots on their second radio took dense strides, and their late frames went again by the first. | A cell of unknown rate counted as having room. |
| 21, 469 | Bursts overflowed the line's queue of 30 ms. 35 of 39 servers were blamed, and their probes kept the line overflowing. | Only a line that lacked room in the mean was paced, and probes never were. |
| `plus-40ms` | For a second, 33 to 45 of about 130 robots had a turn. | A longer round trip was taken for a jammed line. |
| 33 | After 8 s with no radio, robots attached to five relays, with turns that were long over, and all sent goal images. | A robot took the first relay that answered. |
| 45 | A robot at 1% of its speed held the only turn, while one that could drive waited 20 s. | Every turn waited for its metre. |
| 8, `recovery-3310571` | A spell of delay left the line or cell booked at a twentieth of its rate. | One try at a measured rate barred the next, and no frame was timed while robots trickled home. |
| `recovery-9070` | After the relay's own stall of 12 s, 141 of 142 servers were rested. | That stall counted as the length of a jam of the GPUs. |

The last four passed before. They failed once the first changes had raised what their healthy twins drive, or drawn the run anew. Fleets 8, 45 and `recovery-3310571` failed on 1 of 12, 4 of 20 and 1 of 16 other seeds before.

## Each change by itself

These are metres, as means of 4 to 12 seeds on which the rules were chosen. Most rows add one change to those above them.

| change | fleet | without | with |
| --- | --- | --- | --- |
| Every frame only while all cells have room | 20 robots in one cell of 35 Mbit/s | 17 | 187 |
| No denser strides on a second radio | 92 | 115 | 136 |
| A cell that is cut far bears a longer queue | 92 | 126 | 132 |
| Heartbeats are booked by the radio's rate | 28 robots at 7 Mbit/s | 84 | 393 |
| They take a fifth of the air at most | the same | 242 | 393 |
| A slow radio probes less often | a like fleet, with no fault | 133 | 247 |
| Calls and probes are paced on any limited line, with their parity | 469 | 118 | 220 |
| The line's rate is read from the spread of requests' packets | 21; two other drawn fleets | 92; 87; 68 | 158; 210; 403 |
| That rate counts up to 100 Mbit/s, not 35 | 80 robots behind 65 Mbit/s | 331, and 383 before any change | 379 to 411, by the pace |
| A probe waits for the line, and is not dropped | 469 | 214 | 247 |
| A delay on an ample line is a detour | `plus-40ms`, metres lost | 176 | 83 to 96 |
| A robot waits for its home after an outage | 20 robots and 7 relays: moves between relays | 43 to 83 | 0 to 4 |
| A robot that only creeps gives way | 45: seeds that fail | 4 of 20 | 0 of 20 |
| Lone servers' first trials are spread; and each is announced | `everyday` without pods: jolts a metre | 0.231 | 0.181; 0.164 |

Fleet 33 failed on all of 8 seeds with the wait for home alone, and on 5 once goal images waited for a grant. With old turns dropped too, it failed on 1 of 16.

No change costs GPU time. A robot whose radio is under 26 Mbit/s leaves a dead relay later, and one whose home died during a long outage starts 1.3 s later.
On a line of known rate, a person's picture is booked at 1.5 times its size, not 6. The person then drove all that was asked on 12 of 12 seeds at 8 Mbit/s.

## Results

These are means of seeds 9401 to 9404, which nothing was tuned on. Fleets 21, 42, 53, 55, 92 and 469 pass on all four. Bold figures miss their target. The limits of 185 m are rough estimates.

| case | now | target |
| --- | --- | --- |
| `plus-40ms`: metres lost; worst gap | 81 (39 to 104); 3.2 s | 120 |
| `everyday`: jolts; stops | 0.078; 0.61 | 0.11; 0.7 |
| `spare-gpus` | 0.049; 0.50 | 0.05; 0.5 |
| `everyday` without pods | 0.158; 0.85 | no worse than 505061d9, which has 0.243; 1.70 on seeds 1 to 4 |
| a cut from all GPUs, without pods: metres lost | **23** | 12, as 505061d9 |
| robots that leave a stalling relay within 3 s | all 200 | all |
| a route that is 30 ms longer every other second, for ten robots | 176 m | 80% of about 185 |
| a line that is down for 100 ms in each 500 | **116 m** | 80% of 151 |
| their one GPU restarts | **140 m** | 80% of about 185 |

The search ran 1,400 seeds from 9500001, which make 3,587 trials. **35 failed, or 10 in 1,000, where the target is 4.** [Another entry](search-failures.md) traces them.
`leash sim --replay SEED --property NAME --out DIR` plays one.

| property | failed | seeds |
| --- | --- | --- |
| `radios-and-places` | 12 | 9500304, 9500360, 9500424, 9500440, 9500524, 9500568, 9500596, 9500832, 9500860, 9501120, 9501232, 9501260 |
| `pods` | 9 | 9500076, 9500120, 9500156, 9500200, 9500828, 9500832, 9500860, 9501060, 9501380 |
| `batching` | 4 | 9500376, 9500568, 9500600, 9500952 |
| `pooling` | 3 | 9500224, 9500320, 9500960 |
| `hubs` | 3 | 9500344, 9500764, 9500876 |
| `recovery` | 2 | 9500193, 9501226 |
| `pinned-robots` | 1 | 9500436 |
| `persons` | 1 | 9500656 |

The 21 of `pods`, `batching`, `pooling`, `hubs` and `recovery` were played again at df6076b5, and all still failed. They are of four kinds, and no one rule would mend them.

| kind | trials | how far they missed |
| --- | --- | --- |
| A fleet stays slow after its faults. | 8 | It has plans for a third to a half of its twin's ticks. In four, that twin has them for under 30%. |
| A fleet, or one robot, is slow to start again. | 6 | In two, the pool can keep only about one robot going. |
| Batches of 16 drive less than single calls. | 4 | 84 to 90% of the metres. Three have leases of 1,500 ms. |
| A pod of two GPUs drives less than the two alone. | 3 | 87 to 93%. |

None broke P1 to P5. **Seed 9500656 of `persons` failed with "hold ignored",** as it did before these changes. The flagged tick is a full brake under a hold on an area, and the robot then stops and starts again several times a second.
The judge was wrong, and now counts a brake from the last plan that drove without the order. The log shows two spells, of ticks 726 to 729 and 741 to 742, and the judge took tick 742 for 300 ms into one hold. An area binds a robot outside it so, for as long as the robot may have crossed the edge.

## What failed, and wrong guesses

- **Blaming no server for a request that the line lost** made 469 worse on an unpaced line: 54 m against 118. The breakers had been its only brake.
- **Letting each link send bursts again** once the line was paced gained little, and was dropped.
- **The quickest of four requests as the line's rate.** Jitter bunches packets up, so no thin line was found. It is now the median of nine.
- **Taking a cell's least delay for no queue,** and more patience before a frame goes by the other radio, gained nothing once the strides were sparse.
- **A new tier that starts with the old one's ride,** and pods that keep their tier while all of their paths grow: 87 to 103 m on `plus-40ms`, against 96.
- **Ending the other dials after an outage** made 33 no better.
- We took 92 for a slow recovery. But its robots end the run in one access point of two, since they roam only as they drive. It passes because the second radio now adds air.

## What stands in the way

- **Robots that an outage has piled into one cell** have half of the air of their healthy twin, where the search asks for 60% of its pace. Several fleets that still fail are of that kind.
- **First frames still meet in a thin cell.** All arrive late together, and each robot is then taken to be too slow.
- **The search compares fleets that hardly drive,** such as 1% of the ticks against 2%. Chance decides those.
- **A longer route still brings turns,** since the pool is then a tenth short of a smooth ride. The worst gap is about 4 s.
- **A cut from all lone GPUs** costs about 23 m. The relay first asks its peers, which is what makes a blink of the line cheap.
