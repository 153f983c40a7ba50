# Checked batches

Area: batches. Status: current.

## The problem

Robots drove on each other's plans in four ways: [between known rows](bugs/unwatched-batch-crosses-plans.md),
[after a caught model was forgiven](bugs/caught-mixer-keeps-its-batches.md), [under another row's task](bugs/batch-obeys-first-rows-task.md), and
[in a batch's middle](bugs/traded-middle-rows-drive.md), which no known row tests.

## The rules

- Every batch has a known row, with no switch.
- One mix-up condemns the load, if that frame then repeats its answer 16 times alone. `--check` runs 32 batches, and gives the same verdict.
- Tasks share a batch only once the answers to one frame have followed two real instructions.
- A load's first 32 batches are checked in every row, and so are 32 after any sign of a mix-up. A real one holds each frame twice. Trials count too.
- A trial of every place falls due after each 64 batches.

## Options

These are metres per server-second of `scenarios/batching.toml` over 40 s, as the mean of seeds 11 to 14. All servers and robots start together.
The rows were measured on an earlier draft.

| | after 10 s | after 25 s |
| --- | --- | --- |
| a known row in one batch of 16, as before | 14.2 | |
| a known row in every batch | 12.1 | 12.7 |
| and 32 trials before any batch drives, and a trial after each 32 batches | 10.9 | 12.4 |
| likewise, but real batches that hold each frame twice count toward the first 32 | 11.6 | |
| each frame twice in every batch, as a model whose rows cost twice as much | | 6.5 |

The fourth was chosen. Without its 32 batches, a model that swaps two rows in one batch of five drove a robot wrong on 3 seeds of 20, and with them on none.
The last would show any one swap, but halves the metres, and a model could still cross both copies. `max_batch = 1` leaves no doubt at all.

## Costs of the known row

| | before | after |
| --- | --- | --- |
| `scenarios/batching.toml` from 25 to 61 s, on seed 1, in metres per server-second | 13.6 | 12.4 |
| `bench/sites.py`, mean metres against the best earlier release | 1.048 | 1.027 |
| its worst site with batches | 0.949 | 0.671 |

Site 111 is that worst, and sites 69 and 78 have 0.765. All three have a 150 ms model whose further rows each add 26%, at an expiry of 500 ms. Only calls of two or three
rows gained there, and the known row takes that gain. With `max_batch = 1` they drive 4,392, 1,583 and 8,952 m, against 4,206, 1,583 and 8,794. So allowing batches costs them up to 4%.

A model that seldom picks another plan at random can lose its batches for good. A seed for each row mends that.

## Costs of the first 32 batches

These fall on a server that joins, or whose model reloads, while robots are waiting.

| | before | after |
| --- | --- | --- |
| until a 72 ms model on four slots offers all its rows | under 3 s | 4.8 s |
| a 100 ms model on two servers, from 10 to 25 s, where single calls drive 88 m | 137 m | 100 m |
| the same, from 20 to 35 s | 146 m | 143 m |
| `bench/sites.py`, mean metres | 1.027 | 1.015 |
| its sites 12, 3 and 71 | 0.944, 1.062, 1.012 | 0.603, 0.738, 0.887 |
| the longest wait at sites 3 and 71 | 4.7 s, 6.8 s | 8.5 s, 13.8 s |

Those three sites have a 150 ms model whose doubled batches gain nothing, and whose trials get little of a slot. Giving those trials half of a slot won back
much of the metres, but the waits grew further, and the search's `batching` seed 4 fell to 63% of single calls.
Relays now [ask for the doubled batches](bugs/first-batches-never-come.md).

## Batches that are not worth their trials

With the known row, a slow model's batches gain nothing, and their trials then only cost. These are metres of the search's `batching` fleets, as means of 12 to 40 seeds.

| | seed 7720090: 361 ms | seed 28: 57 ms, dear rows | seed 9930026: 227 ms, dear rows |
| --- | --- | --- | --- |
| single calls | 84.8 | 160.9 | 94.0 |
| every size up to 8 is hurried | 76.9 | 155.3 | 89.8 |
| no hurry for a size of 375 ms or more, and 0.25% of a slot for dear rows | 80.6 | 157.4 | 92.6 |
| 0.25% of a slot for dear rows, and for a size of 350 ms or more (chosen) | 82.9 | | |

Judging by a single call's time failed: a 300 ms model whose further rows cost nothing made single calls for minutes.
These limits were tuned on those fleets, so others may lose more at their start.

## What failed

- **Making up the 32 checks in half of a slot, for any model.** Eleven of the search's 30 `batching` fleets lost 5 to 57% against single calls, mostly for batches that no relay wanted.
- **A tenth of a slot, for slow models whose batches promise much.** A 170 ms and a 197 ms model still lost 10 to 14% of their first minute.
- **Leaving all 32 to real batches.** Relays found a 100 ms model's doubled batches too dear, and it kept to single calls.
- **Resting half a second at most after a trial.** A restarted pool whose sizes each compile for a second spent two thirds of its time on trials. Early batches had hidden that.
  Over eight seeds its robots had plans for 44 to 55% of the time, against 60 to 64% before. With a rest as long as the trial, they have 60 to 67%.
