# Keeping a full cell short of a jam

Area: radio. Status: current.

## The problem

With [booked air](airtime.md), `cameras` drove 81% of what private links give. A trace of one crowded cell showed a sawtooth: its booked share rose
to 70% in eight seconds, jammed, and fell to 35%. The calendar hid the warning. Staggered frames hardly queue until the air is all gone, and then
collisions take a quarter of it.

## Each change

Simulated metres, as means of two seeds. The first two fleets are 100 robots on four cells, one of them crowded, for 50 s. The third is 60 robots with
99 kB frames in one cell of 26 Mbit/s, for 20 s on six seeds. Each row is against the row that it names.

| | like `cameras` | like `batching-38` | swamped | kept |
| --- | --- | --- | --- | --- |
| A: before, but with no smooth ride in full cells | 3,434 | 3,682 | 113 | |
| B: A, and the calendar puts frames off more readily | 3,468 | 3,610 | 148 | yes |
| C: B, and at most 62% is booked | 3,898 | 3,876 | | as a ceiling that moves |
| C with the old calendar | 3,611 | 3,835 | | |
| C with at most 58% | 3,859 | 4,035 | | parity, a tenth of the second's frames, is now booked |
| C with the smooth ride | 3,844 | 3,821 | | yes: 0.5 jolts a metre in the second, against 1.6 |
| C, and denser strides may fill 70% of a cell and not 45 | 4,020 | 3,930 | | 85%, where the rate is known |
| C, and large frames always leave whole | 3,956 | | | until one takes 150 ms |
| D: all that were kept | | | 196 | |
| D, and a lateness that came with a jam is forgotten | | | 210 | yes |

These gained nothing, or lost:

| option | result |
| --- | --- |
| putting frames off as readily for every robot | `cameras-batching` fell from 4,930 to 4,082 m. A robot that calls four times a second never regained its speed. The cost now grows with a robot's load and its rate of calls. |
| taking the time for which frames are put off as a queue | 3,916 to 4,756 m there, with the air only half used |
| filling crowded cells less while the pool is short | 5% on the small site. On `batching`, 0.3%, and the longest wait rose from 11 to 17 s. |
| one copy of each plan in a full cell | 7,408 against 7,437 m |
| more air for slow robots in every full cell | It took the longest wait of a small `cameras-batching` from 47 to 38 s, but seemed to cost `cameras` a hundredth. It now applies only in starved cells. |

## The result

Seeds 31 to 33, for 120 s, against private links on seed 31. The first bound is measured on one seed, with about a cell for each robot. The second
is reckoned, for crowded cells that spend all their air on frames and plans.

| scenario | of private: before | now | aim | bounds | longest wait, s | jolts a metre | stops in 100 m | moves a minute |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 88% | 88.2% | 88% | 88.5%, 100% | 20.0 | 5.3 | 121 | 0.5 |
| `batching` | 92% | 93.4% | 96% | 97%, 100% | 17.1 | 3.2 | 28 | 5.5 |
| `batching-38` | 87% | 89.1% | 90% | 95%, 94% | 18.9 | 0.28 | 3.6 | 3.5 |
| `heartbeats` | 98.9% | 98.8% | 99% | 99.0%, 100% | 4.5 | 0.08 | 1.8 | 0 |
| `cameras` | 81% | 86.2% | 87% | 98%, 91% | 31.8 | 0.12 | 5.0 | 3.5 |
| `cameras-batching` | 74% | 78.1% | 80% | 86%, 100% | 34.0 | 3.3 | 42 | 2 |

One choice was made on these seeds. While a cell counted as starved only from 65% of its air lacking, and not 50, a robot of `cameras-batching`
waited 65 s on one of them. That wait was not traced, so it may only be rarer now. Batches improved meanwhile, which raised `batching` on private links by 4%. Its robots move 4 times a minute there too.

There is no cliff. These are metres in 40 s, on three seeds, by the number of cells. One cell is asked for about 150% of its air, and eight for 20%.

| cells | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| 60 robots like `cameras` | 1,717 | 2,149 | 2,193 | 2,212 | 2,215 | 2,214 |
| 80 like `batching-38` | 1,984 | 2,811 | 2,952 | 2,964 | 2,977 | 2,991 |

Forty robots on 4, 6 and 8 cells drive 1.83, 1.84 and 1.84 m per server-second, where the logic of 0.4.0 drove 1.83, 1.84 and 1.85.
Forty real robots that name no cell drove 649 m behind 58 Mbit/s, on a very busy machine. A wide link gives 758.

The ceiling's first value of 64% suits the lab's radio, of which other devices take a fifth. On a quieter or busier one it takes minutes to move.
