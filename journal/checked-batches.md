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

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Each size is proved first

A model that mixes up a batch's rows would give one robot another's plan. So the server *proves* each size before any robot drives on it.
The server keeps up to 16 frames whose plans differ, and replays them in batches of growing size. If the robots all get one plan, the server also asks for real frames under other robots' instructions. A size passes once each row has got the answer
that its frame got alone, and every two rows have been told apart. Each [load](../docs/models.md#what-a-reply-must-name) of each version needs its own proof.

The proof compares the plan in SI units, `done` and each named value, give or take rounding and the model's own randomness.

A model might read one row's instruction for all rows. So robots of different tasks share a batch only once a trial has held one frame under two real
instructions, and the model has given it two different answers. The same goes for two goal images, and only then for `goal.mask_name`. `--check` tests this with three made-up instructions, and says so if none changes an answer.

### The first 32 batches

A race in a model may spoil only some batches. So each load must pass 32 batches in which every row is checked, and 32 more after any sign of a mix-up.
Until then, a real batch holds each frame twice, at random places, and drives only if both answers agree. A relay that is short of slots asks for such batches if they drive half as far as single calls, so the 32 are soon over.
Trials count too, and the server adds trials of four rows:

| the server | makes up the 32 with trials |
| --- | --- |
| has not joined the pool yet | at once, unless its batches [promise little](../docs/batching.md#how-long-that-takes) |
| gets no calls | at once |
| is at work, and a single call takes under about 130 ms | within about 15 s, in half of one slot's time |
| is at work, and its model is slower or promises little | in 1% of one slot's time or less, so real batches do most of it |

### How long that takes

A 72 ms model with `max_batch = 16` joins the pool after about 6 s, and batches 2 s later.

1. Before it joins, the server proves, compiles and times every size on made-up frames, for two minutes at most. Sizes stop growing where a call
   would take 450 ms, or at 4 rows if those save under 15% a frame.
2. After it joins, the server makes single calls until the largest size has passed with real frames too.

A model that restarts under a running server is proved on real frames that the server has kept, and batches as it joins: after 2.9 s for a 42 ms model with `max_batch = 5`.
Only the frames are kept. The new load must answer each alone, and pass every size and [32 batches](../docs/batching.md#the-first-32-batches), like any other.

The server joins early if robots need it: a relay's robots want plans and no slot can serve them, or a relay is short of slots while half of the pool is out of use.

Any size that is left, and any later load, is proved on real frames. Those trials drive nobody, and take at most half of one slot's time.
Past 8 rows, they take only 1% of that time until real calls come near the limit. They take only 0.25% if batches promise little: 4 rows save
under 15% a frame, or the next size up to 8 would take 350 ms. Such a model can need several minutes for its first batch, so start its servers before the robots.

### The known row

The known row is chosen to differ from the robots' rows, and from the last known row in its place. If robots often get the same answer, as from a model with
few plans, batches start with a second known row instead.

So if a model begins to reverse, shift or leave out rows, no robot drives wrong. `max_batch` counts the known row: with 8, a call serves 7 robots.
The row [costs metres](checked-batches.md), and is the likely reason why batching fleets [drive less far than on b9fe3438](figures-0.5.0.md#against-the-last-release).

### When batches stop

| event | the server |
| --- | --- |
| a row seems to get another row's answer, as it also may from a model that picks among a few plans at random | says so, and asks for that frame 16 times alone. If the answer repeats, calls stay single until the model names another load or version, or `leash server` is restarted |
| a row gets zeros or junk | says so, and if that batch fails again, proves the smaller sizes anew with its rows |
| two robots each get a plan much like the other's last | withholds the batch, and replays one of those rows alone at once; one batch in 128 at most |
| a trial takes over 0.5 s and twice its usual time | gives it up, if the model can, and allows the next twice as long. Two of 2 s have failed, unless the size is yet to be compiled |
| a trial fails | tries again after 0.5 s, doubling to 16 s; if it keeps taking the model down, eightfold up to an hour, whatever the load |
| a real batch fails | retries it in halves while there is time, and tests that size again |
| one of the first four instructions or goals comes, or a named value first varies | makes single calls until the largest size has passed with it |
| the model was lost | drops batches under way, and makes single calls until the largest size has passed again |
| the version or the load changes | drops batches under way. Each of the last 16 loads has its own proof, and keeps its failures |
| 64 batches have run | replays one row of a real batch alone, and tests every place of the largest of those sizes |
| 30 to 60 s pass | tests its largest size again, and renews four frames |

### Replicas behind one address

- Each replica has its own load id, and a batch drives only on the proof of the replica that answered. A trial that reaches another replica is wasted.
- Calls are no larger than every replica has proved, counting those that gave one of the last 64 replies. So one new or flawed replica holds all to single
  calls, and so can a canary of another version. Over 16 replicas get no batches.
- Behind a balancer of connections, a replica that comes back gets no calls until some connection breaks.
