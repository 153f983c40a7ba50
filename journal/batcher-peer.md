# Leash against a dynamic batcher behind a load balancer

Area: figures. Status: current.

A vendor without Leash would put Triton before each machine's GPUs, and HAProxy before those. The [real peers](peers.md) cross no radio or line, so they cannot run the estate.
`bench/peers/batcher` is that design in the simulator. The aim was twice its metres where the pool or the line is short, and half its stops everywhere.

**Both aims are missed.** On a short pool the peer drives 26% further than Leash, because it has no known row. On thin lines Leash drives at most 1.3 times as far as the peer's best.
Leash has under half of the stops of the peer's better setting in 3 of 22 cases: `estate`, `thin-lines` and `relay-pause`. Leash's clear gain on the estate is the longest wait, and it needs no tuning.

## The peer

It has Leash's robot, guard, log, fake model, radios, lines, faults and audit. `sim::simulate` takes a maker of machines for it, and a robot's machine lets a subclass stand before its socket.

| part | what it does | where it is better than the real thing |
| --- | --- | --- |
| batcher | One queue for each pod. An idle GPU starts once the preferred number wait, or the oldest has waited the longest delay. Requests time out, and moving robots' may go first. These follow Triton's user guide, `docs/user_guide/batcher.md`. | It knows at once of a dead GPU. Its pods are Leash's, of up to nine GPUs and not eight. |
| balancer | In each relay's place. Weighted least connections or round robin, a health check, and a second try elsewhere. Its replies say whether it lacks a batcher. | It marks a server down after 25 to 300 ms of silence, and up at the first sign of life. |
| robot | Sends every nth frame, or fewer while its plans should still join. It limits its requests and uploads, may send again after a refusal, backs off after failures, may keep a rota, and has three balancers. | All clocks agree, so every node can drop a stale frame. |
| transport | Like QUIC: lost packets go again, no message waits for another's, and stale ones are given up. | One acknowledgement for 16 packets, and no slow start. No loss slows it, which flatters `loss-3`. |

It has no congestion control but a fixed window and the back-off, which may cost it on thin lines. It checks no batch, and has no holds, keys or fair shares.

## Tuning

`bench/batcher_tuning.py` turns 23 knobs, one at a time, for metres less a quarter of a metre for each stop. Its 418 runs are in `bench/results/batcher_tuning.csv`.
They use seed 101, with the estate's cases cut to 12 s after a warm-up of 8. Seven finalists for `estate`, and the best two for `thin-lines`, ran whole on seeds 102 and 103.
Six of the site's fault cases got no search of their own, and chose among three settings.

The one setting for all cases: every fourth frame, batches of five, a delay of 15 ms, a timeout of 20 ms, moving robots first, round robin, and a rest of about 8 s after two failures in a row.

| case | setting, on seed 101 | m per server-second | stops in 100 m |
| --- | --- | --- | --- |
| `short-pool` | every third frame, first come first served, a timeout of 100 ms | 1.70 | 2,138 |
| | every fourth frame, batches of four, a timeout of 20 ms, sending again | 9.48 | 80 |
| | and moving robots first | 10.33 | 43 |
| | and batches of five, the delay, round robin and the back-off | 12.5 | 7.8 |
| | that, without sending again | 12.0 | 16 |
| | that, with a timeout of 10 ms, which is under the delay | 0.00 | |
| `all-lines-thin` | the most metres with no back-off | 3.10 | 142 |
| | the best with it | 4.29 | 32 |

## Results

`bench/batcher.py --seeds 1 2`, with Leash at 7f75f6b3. No run broke a promise. Waits are the worse seed's, and 40 s means that some robot never made a metre.
The pools of `short-pool` and `shorter-pool` have 18 and 12 GPUs. In `all-lines-thin` every line has a quarter of its rate throughout. The cases from `no-fault` on are those of `bench/faults.py`.
A case with no row for its best has the one setting as its best.

| case | contender | m per server-second | fresh share | jolts a metre | stops in 100 m | longest wait, s | Leash's metres over these | its stops over these |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `estate` | Leash | 9.06 | 0.963 | 0.20 | 1.82 | 8.8 |  |  |
|  | one setting | 8.58 | 0.881 | 1.54 | 12.78 | 29.9 | 1.06 | 0.14 |
|  | its best | 8.72 | 0.913 | 0.94 | 6.98 | 31.1 | 1.04 | 0.26 |
| `short-pool` | Leash | 9.80 | 0.583 | 1.92 | 19.78 | 10.9 |  |  |
|  | one setting | 12.31 | 0.822 | 2.02 | 21.52 | 34.0 | 0.80 | 0.92 |
| `shorter-pool` | Leash | 9.70 | 0.349 | 3.00 | 34.84 | 16.9 |  |  |
|  | one setting | 11.48 | 0.461 | 2.67 | 46.40 | 40.0 | 0.84 | 0.75 |
|  | its best | 11.48 | 0.454 | 2.50 | 40.13 | 27.0 | 0.85 | 0.87 |
| `thin-lines` | Leash | 8.87 | 0.936 | 0.25 | 3.65 | 21.6 |  |  |
|  | one setting | 8.48 | 0.868 | 1.57 | 14.42 | 30.1 | 1.05 | 0.25 |
|  | its best | 8.49 | 0.886 | 1.04 | 12.06 | 39.0 | 1.04 | 0.30 |
| `all-lines-thin` | Leash | 5.74 | 0.533 | 1.04 | 40.37 | 40.0 |  |  |
|  | one setting | 3.07 | 0.299 | 4.74 | 245.91 | 40.0 | 1.87 | 0.16 |
|  | its best | 4.42 | 0.387 | 1.20 | 36.08 | 40.0 | 1.30 | 1.12 |
| `zone` | Leash | 7.91 | 0.777 | 1.15 | 11.34 | 8.8 |  |  |
|  | one setting | 8.55 | 0.873 | 1.76 | 13.26 | 18.6 | 0.92 | 0.86 |
|  | its best | 8.45 | 0.864 | 1.76 | 16.25 | 29.9 | 0.94 | 0.70 |
| `no-fault` | Leash | 9.76 | 0.991 | 0.05 | 0.19 | 3.3 |  |  |
|  | one setting | 9.37 | 0.992 | 0.05 | 0.06 | 3.0 | 1.04 | 3.18 |
| `line-100ms` | Leash | 9.70 | 0.983 | 0.13 | 0.31 | 3.4 |  |  |
|  | one setting | 8.34 | 0.874 | 0.30 | 3.82 | 12.5 | 1.16 | 0.08 |
|  | its best | 9.36 | 0.989 | 0.09 | 0.00 | 3.1 | 1.04 |  |
| `relay-kill` | Leash | 9.72 | 0.987 | 0.09 | 0.28 | 3.1 |  |  |
|  | one setting | 9.30 | 0.978 | 0.26 | 0.36 | 3.0 | 1.04 | 0.78 |
|  | its best | 9.37 | 0.992 | 0.06 | 0.03 | 3.0 | 1.04 | 10.01 |
| `relay-pause` | Leash | 9.72 | 0.986 | 0.10 | 0.25 | 3.1 |  |  |
|  | one setting | 9.14 | 0.971 | 0.11 | 4.05 | 3.3 | 1.06 | 0.06 |
|  | its best | 9.06 | 0.962 | 0.12 | 3.22 | 14.0 | 1.07 | 0.08 |
| `relay-drain` | Leash | 9.73 | 0.987 | 0.09 | 0.47 | 3.1 |  |  |
|  | one setting | 9.39 | 0.993 | 0.05 | 0.08 | 3.0 | 1.04 | 5.62 |
| `relays-roll` | Leash | 9.75 | 0.989 | 0.07 | 0.13 | 3.1 |  |  |
|  | one setting | 9.39 | 0.993 | 0.04 | 0.00 | 3.0 | 1.04 |  |
|  | its best | 9.39 | 0.995 | 0.03 | 0.00 | 3.0 | 1.04 |  |
| `relay-cut-robots` | Leash | 9.70 | 0.984 | 0.11 | 0.46 | 3.1 |  |  |
|  | one setting | 9.13 | 0.971 | 0.11 | 4.11 | 3.3 | 1.06 | 0.11 |
|  | its best | 9.33 | 0.988 | 0.05 | 0.51 | 5.2 | 1.04 | 0.89 |
| `relay-cut-zone` | Leash | 9.69 | 0.984 | 0.11 | 0.86 | 3.1 |  |  |
|  | one setting | 9.22 | 0.975 | 0.12 | 0.61 | 11.4 | 1.05 | 1.41 |
|  | its best | 9.39 | 0.993 | 0.05 | 0.00 | 3.0 | 1.03 |  |
| `loss-3` | Leash | 9.75 | 0.990 | 0.07 | 0.11 | 3.1 |  |  |
|  | one setting | 9.37 | 0.989 | 0.08 | 0.15 | 3.2 | 1.04 | 0.74 |
|  | its best | 9.36 | 0.985 | 0.15 | 0.11 | 3.1 | 1.04 | 0.94 |
| `gpu-kill` | Leash | 9.74 | 0.988 | 0.08 | 0.27 | 3.3 |  |  |
|  | one setting | 9.38 | 0.992 | 0.06 | 0.00 | 3.2 | 1.04 |  |
|  | its best | 9.37 | 0.992 | 0.06 | 0.00 | 3.1 | 1.04 |  |
| `gpu-hang` | Leash | 9.74 | 0.988 | 0.08 | 0.20 | 3.1 |  |  |
|  | one setting | 9.36 | 0.991 | 0.06 | 0.15 | 3.3 | 1.04 | 1.35 |
|  | its best | 9.37 | 0.992 | 0.06 | 0.00 | 3.1 | 1.04 |  |
| `gpus-roll` | Leash | 9.40 | 0.941 | 0.27 | 2.53 | 5.3 |  |  |
|  | one setting | 9.43 | 0.993 | 0.04 | 0.03 | 3.3 | 1.00 | 98.93 |
|  | its best | 9.42 | 0.994 | 0.04 | 0.02 | 3.3 | 1.00 | 101.79 |
| `plus-40ms` | Leash | 8.87 | 0.896 | 0.68 | 10.24 | 4.7 |  |  |
|  | one setting | 9.31 | 0.961 | 0.43 | 0.82 | 3.1 | 0.95 | 12.46 |
|  | its best | 9.33 | 0.965 | 0.48 | 0.32 | 3.1 | 0.95 | 31.67 |
| `cold-start` | Leash | 8.31 | 0.845 | 0.42 | 9.07 | 7.8 |  |  |
|  | one setting | 9.03 | 0.974 | 0.09 | 0.06 | 4.4 | 0.92 | 141.05 |
| `everyday` | Leash | 9.72 | 0.982 | 0.11 | 0.85 | 3.1 |  |  |
|  | one setting | 9.36 | 0.986 | 0.07 | 0.82 | 3.2 | 1.04 | 1.03 |
|  | its best | 9.38 | 0.988 | 0.05 | 0.63 | 3.3 | 1.04 | 1.35 |
| `spare-gpus` | Leash | 5.21 | 0.989 | 0.04 | 0.56 | 3.2 |  |  |
|  | one setting | 5.08 | 0.988 | 0.05 | 0.70 | 3.2 | 1.03 | 0.81 |
|  | its best | 5.09 | 0.991 | 0.04 | 0.54 | 3.1 | 1.02 | 1.05 |

**Ratios of 1.02 to 1.04 on the site are no gain.** Leash's robots get going 4 s later than the peer's, so more of them are still on their first trip while the run measures.
On `no-fault`, seed 1, Leash drove 0.977 m for each second that a robot wanted to move, and the peer 0.979. The estate's ratios probably have some of the same bias.

## Where Leash loses, and why

- **A short pool, and a lost zone.** The known row is the whole gap. With each batch charged for one more row, and not tuned again, the peer drove 9.56 on `short-pool` and 7.26 on `zone`, with 35 and 43 stops. Leash drove 9.80 and 7.91.
  So little is left for pacing to gain there. Twice the peer's 12.3 would take more robots than want to move.
- **`plus-40ms`, `gpus-roll` and `cold-start`.** The peer hardly notices them, and Leash has 2.5 to 10 stops in 100 m. The peer has a fifth of each batch in hand, and takes a returning GPU on trust. Those causes are likely, and were not measured apart.
- **Small faults on an ample site.** Both have under one stop in 100 m, and the peer's best mostly has fewer.
- **Every line thin.** Leash drives further, but has as many stops as the peer's best. With both, some robot never moves.

## Where the peer loses

- On `estate`, seed 2, one Wi-Fi cell is full 98% of the time, and its site's robots have a plan for 47% of theirs. That site makes most of the peer's stops. Leash books the air.
  On seed 102, the peer's best finalist drove 9.04 with a fresh share of 0.960 and 1.6 stops, which is Leash's level.
- Back-off shares nothing fairly, so its waits on a short pool are 27 to 40 s against 11 to 17.
- No setting suits all cases. The one setting has 246 stops on `all-lines-thin`, and an outage of 100 ms sends robots into their back-off.

## Wrong guesses

- A queue was expected to collapse on a short pool. It does with a long timeout, but a short one, a priority and a back-off make turns that follow demand.
- The first search had no back-off, and gave Leash twice the metres on `all-lines-thin`. That was the peer's weakness, and not Leash's strength.
- Short runs of one seed chose a setting for `estate` that drove 8.43 in the comparison, less than the one setting. The finals were added after that was seen, though on other seeds. `zone` still shows such a choice.
- A search of one knob at a time ends on a local peak, and the back-off is at the top of its range. The peer may have some percent more.

## Again, on new seeds

`bench/batcher.py --seeds 88101 88102` ran eight of the cases with Leash at 01848ebd, and the peer's settings as they were. No run broke a promise. The verdict stands: both aims are missed.

| case | contender | m per server-second | fresh share | jolts a metre | stops in 100 m | longest wait, s | Leash's metres over these | its stops over these |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `estate` | Leash | 9.07 | 0.966 | 0.18 | 1.56 | 6.6 |  |  |
|  | one setting | 8.45 | 0.851 | 1.57 | 16.85 | 40.0 | 1.07 | 0.09 |
|  | its best | 8.67 | 0.897 | 0.94 | 7.75 | 40.0 | 1.05 | 0.20 |
| `short-pool` | Leash | 9.85 | 0.584 | 1.93 | 19.95 | 10.9 |  |  |
|  | one setting | 12.29 | 0.824 | 1.93 | 19.58 | 33.3 | 0.80 | 1.02 |
| `thin-lines` | Leash | 8.92 | 0.942 | 0.22 | 3.25 | 22.1 |  |  |
|  | one setting | 8.17 | 0.820 | 1.70 | 24.80 | 40.0 | 1.09 | 0.13 |
|  | its best | 8.48 | 0.868 | 1.02 | 12.25 | 40.0 | 1.05 | 0.27 |
| `all-lines-thin` | Leash | 5.46 | 0.517 | 1.28 | 52.39 | 40.0 |  |  |
|  | one setting | 2.98 | 0.288 | 4.59 | 240.00 | 40.0 | 1.83 | 0.22 |
|  | its best | 4.38 | 0.387 | 1.21 | 36.87 | 40.0 | 1.25 | 1.42 |
| `zone` | Leash | 7.83 | 0.770 | 1.22 | 13.08 | 10.2 |  |  |
|  | one setting | 8.26 | 0.828 | 1.85 | 19.63 | 40.0 | 0.95 | 0.67 |
|  | its best | 7.99 | 0.805 | 1.96 | 28.39 | 40.0 | 0.98 | 0.46 |
| `plus-40ms` | Leash | 9.31 | 0.912 | 0.72 | 2.13 | 5.0 |  |  |
|  | one setting | 9.35 | 0.962 | 0.42 | 0.46 | 3.4 | 1.00 | 4.62 |
|  | its best | 9.36 | 0.963 | 0.52 | 0.18 | 3.3 | 0.99 | 11.63 |
| `gpus-roll` | Leash | 9.36 | 0.943 | 0.68 | 1.83 | 4.7 |  |  |
|  | one setting | 9.33 | 0.993 | 0.03 | 0.12 | 3.3 | 1.00 | 15.08 |
|  | its best | 9.34 | 0.992 | 0.06 | 0.01 | 3.3 | 1.00 | 153.60 |
| `cold-start` | Leash | 8.30 | 0.846 | 0.41 | 8.84 | 9.3 |  |  |
|  | one setting | 8.98 | 0.973 | 0.10 | 0.08 | 4.6 | 0.92 | 114.78 |
