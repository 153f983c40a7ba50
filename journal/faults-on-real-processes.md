# What faults cost real processes

Area: lab. Status: current.

## The problem

In `bench/faults.py relay-cut-zone`, real processes lost 33, 57 and 104 m, where the simulator loses 12 to 18. The product, the lab or the host could be the cause.

## The cause: too few cores for the moment of the switch

`perf` sampled four cores while 200 robots changed relay. Their main threads usually take 0.7 of a core. For 0.2 s they took 1.8 cores, and then 1.4, spread over waking, sealing and sending. The idle time fell from 1.7 cores to 0.2.
That is about 2 ms for each robot, which a robot's own computer would not notice. On shared cores it delays the robots and the new relay together: plans reached the motors up to 25 ms later.

Each row has the metres lost to that cut. Stolen time was under 1% in these runs.

| site | simulated | real | cores for 100 robots |
| --- | --- | --- | --- |
| half: 100 robots, 8 cells, 7 GPUs | 0.4, 8.5, 7.7 | 1.7, 6.0, 15.3 | 4 |
| the same, on the second seed | 8.5 | 61.5 | 2 |
| whole | 17.0, 17.7 | 446, 265 | 2 |

So the gap comes and goes with the cores, and the product was not changed. The whole site has not run on eight idle cores, which these figures suggest that it needs.
The first seed's pair on two cores is left out, since its run with no fault had 8% of its time stolen.

## Wrong guesses

These were simulated, on four seeds. None is the real runs' gap.

| added to the simulator | metres lost |
| --- | --- |
| nothing | 14 to 18 |
| 1.2 ms on every link | 4 to 14 |
| a median of 0.3 ms, with a sigma of 1 | 9 to 36 |
| stalls of about 3 ms, ten a second, of each relay and pod | 13 to 17 |
| a median of 0.5 ms, a sigma of 1.2, and 250 Mbit/s | 128 to 386 |

The last looked like the answer, but that site is sick with no fault: it has plans for 83% of the time. Without the 250 Mbit/s it has 98%. That was not traced.

## Real processes against 505061d9

The half site ran on four cores at raised priority, on a host with a load of 24 to 54. Each cell has the metres lost on seeds 8201 and 8202, and for the new build 8203 too. The old build has no pods.

| fault | old, simulated | old, real | new, simulated | new, real |
| --- | --- | --- | --- | --- |
| cut from one zone | 54, 55 | 57, 53 | 0, 9, 8 | 2, 6, 15 |
| line down 100 ms | 17, 21 | 13, 25 | 10, 6, 3 | 1, 5, **303** |
| all lose power | 397, 373 | 401, 347 | 326, 293, 308 | 304, 305, 301 |
| GPUs restart in turn | 146, 84 | 194, 156 | 161, 95, 158 | 162, 119, **927** |

The host stole 12% and 42% of the cores' time in the two bold runs, 6% in the third loss of power, and under 2% in the rest. The old build's second seed shared its cores with another test for part of its runs.
Real processes bear out the gains for a cut, a blink and a loss of power. With only seven GPUs, restarts in turn gain nothing even in the simulator, so that gain is not confirmed.
