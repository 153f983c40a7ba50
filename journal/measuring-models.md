# Letting the server find out what its model can do

Area: models. Status: current.

A server must know how many calls its model runs at once, which batch sizes it answers rightly, and how long each takes.
0.2.0 surveyed the model out of service. Now the server learns from real calls. The survey's story is at the end.

## Why the survey went

It believed each finding until the next survey, and those came ever more rarely. A model that compiled each size was
priced out of batches for good. One that failed for its first 5 s stayed on single calls. When all servers slowed, all
left the pool together. It tested three rows, once, so a model that computed five rows, or was reloaded, drove robots on junk.

## Proving a size

| option | verdict |
| --- | --- |
| Made-up frames, as before | A policy that reads its goal from the prompt answers them all with zeros, which proves nothing. `--check` still has only these. |
| Pad each batch to a power of two, and prove those | Nine rows would cost as much as sixteen. Not built. |
| Replay real frames whose answers are known | Chosen. The references cost no calls, and differ as the fleet's own plans do. |

With fewer distinct answers than rows, each trial separates the rows by one digit of their number, so every pair is
still told apart.

Three holes appeared only under simulation, each with a model that reverses its rows:

- A cruising fleet's answers are all alike, so the proof went ahead on one example. A second example arrived during a
  trial, and the proof then counted as sound. Now the first answer that differs drops its batch and starts over.
- The fault search spoilt a first answer. Its repeat was taken for the model's noise, and all answers then seemed alike.
  Noise is now a lower quartile, and an answer that is repeated because it looked wrong is no sample of it.
- Freak answers are distinct, so they gather among the examples. A tolerance that rested on the examples' sizes grew with them.

`BatchProof.FreakAnswersHideNoFlaw` passes 20,000 seeds with 5% of freaks. A reload under the same version is still
unseen for up to a minute.

Trials first grew to `max_batch` at full pace. On two servers with `batch = 32`, whose relay never used over 5 rows, they held
half of the pool for 20 s. Past 8 rows they now wait for real calls to come near the limit: 174 m against 118, on 12 seeds.
Testing the largest size again only after a batch has driven would save 1% on pools that never batch. It was dropped, since a
silent reload would then spoil one batch however long ago it happened.

## Counting slots

Under steady load a serial model and a slow parallel one look alike. Starting from one slot was rejected, since every
restart of a parallel model would pay for it.

| design | lines | serial, 350 ms: mean; worst | that, dropping late calls | 4 of 16 at once, dropping late calls |
| --- | --- | --- | --- | --- |
| Compare calls in large crowds with those in small ones, and check a suspicion with fewer slots: five states (63f51e4) | 330 | 0.90; 0.83 | 0.93; 0.85 | 0.47; 0.23 |
| Score every width by how well it foretells each call. Chosen. | 216 | 0.97; 0.92 | 0.97; 0.87 | 0.86; 0.54 |

Those are metres against the right `slots`, on 16 to 40 simulated seeds. Parallel models of 8 slots drive 0.987 (worst 0.86) as far
as that many single ones, where they drove 0.998 (0.945). Relays changed too. The check needs no state of its own: a limit that is too low does not
make calls quicker, and so gathers error. Each kind of model is right in at least 95% of 200 seeds.

What failed:

- Trying one more slot after 100 calls cost a serial fleet 5%. The rest now grows with the evidence against that slot.
- A first call from the tail, of 5 s, gave every width a useless level, and the queue went unseen for 45 s.
- A slow spell also crowds a model, so it looked like a queue. Three far calls in a row now move every level alike.
- Little's law fails where late calls are dropped, since those behind them wait less. Such a fleet kept 4 to 7 slots of a
  serial model. The unit tests never cancel, and passed.
- A queue of three calls took a batcher down to one slot before it could show itself, for 40 s.
- After a first call from the tail, the limit of a serial model fell to 2 and stayed, since under steady load 1 and 2 foretell
  alike. A real run drove 0.60 so. Another of ten drove 0.52, perhaps likewise, but its records were not kept. Half of a new limit is now tried first.

### One wide server

The scoring rule was tried on 8 slots, and it collapsed on more: the fleet tests with one server of 30 or 40 slots failed.
These are metres on one server against as many servers of one slot, in the mean of 8 to 16 seeds.

| one server of | 0.2.0 | five states | scoring, at first | now |
| --- | --- | --- | --- | --- |
| 40 slots | | 0.98 | 0.21 | 0.99 |
| 128 slots | 0.98 | 0.98 | 0.05 | 0.99 |
| 64 slots, `sigma = 0.25` and 8% in the tail | 0.81 | 0.47 | | 0.99 |
| 64 slots, 20% in the tail | 0.99 | 0.73 | | 0.98 |

- On a wide server some call has always just been cut short, so a narrow width was allowed any wait from none to its
  longest. It explained every call, and won. It now pays for that vagueness. At half of the price, or on a heavy tail at
  the price that the odds alone give, it still won.
- In 2 of 16 seeds the first burst of calls ended so close together that the model was taken for a batcher, for good.
  Gaps had been judged by the crowd in which a call began, and not that in which it ended.
- At 180 calls a second, a run of three slow ones or a slow median of eleven comes every few seconds. Each reset the
  pace, and turns were booked for 11 to 31 robots by turns. Both tests now ask more of a wide server.
- The outside check then restarted a model under one robot, and the limit fell from 8 to 1 and stayed, in 6 of 10 tries. The
  adapter holds a failed call until its connection is back, and those calls were scored as a queue. They no longer count,
  and a model that returns starts with no levels.
  A limit that falls wrongly for any other reason can still take 1,200 calls to rise.

## The curve

A windowed Kaplan-Meier median for the level, and a Kalman filter on pairs of calls for the shape, became one filter over both.
The 120 sites drove as before, and `scenarios/batching.toml` 14.3 m per server-second against 14.0.

One call from the tail priced a batcher's larger sizes out for good, since no trial times them. Letting unused sizes sink back to the
first guess mended that. Doing so for every curve cost site 78 7%, so only a batcher's does.

## Figures

Simulated, seeds 1 to 30. Real processes ran over KServe on three shared cores, so they are rough. The first three rows have 54
robots on two 72 ms servers, and are measured for 20 s.

| model | measured against | simulated: mean; worst | real |
| --- | --- | --- | --- |
| each size compiles for 0.5 s | a sound one, from 30 s | 100%; 93% | 99 and 104% |
| batches fail for the first 5 s | the same | 100%; 90.1% | 94, 97, 99 and 102% |
| calls of over two rows start to fail | a limit of two, from 5 s later | 99%; 94% | 96 and 101% |
| six servers of 8 slots slow by half | `fresh_share`, in the worst second | 0.97; 0.96 | 0.97 and 0.98 |
| serial, with `slots = 8` | `slots = 1` | 97%; 92% at 350 ms | 85, 95 and 97% at 150 ms, for 15 s from 8 s |

The second row once gave 78% on one seed, and a curve that was too flat was blamed. That was never shown, and has not
returned: 120 seeds of 63f51e4 gave 91% or more. The spread is the measure's. A sound model against itself, with 1 ms added to each
size's first run, gives 89.5 to 109% on 40 seeds. One call from the tail holds half of this pool for long enough to stop most
robots, and a 20 s window holds few. With no tail the worst of 30 seeds is 97%, and over 60 s it is 95%.

The hope of much less code was wrong. Timing and slots take about 760 lines, where the survey took 850, though they now hold the
halving of failed batches too. The proof and its timing take 400, where the test of three rows took 140.

## A batcher with no queue delay

The fleet of `scenarios/batching.toml` drives 11.6 m per server-second on it, against 14.1 on Leash's batches and 9.9 at 803864e.
Rows must be sent before the running batch ends, at a moment that nobody knows, so they wait.

| option | 2 servers | 5 servers |
| --- | --- | --- |
| As it was | 10.4 | 9.4 |
| The relay does not wait for a batch to fill | 10.6 | 8.7 |
| An idle model gets one row, and the rest are refused and not timed | 11.1 | 10.2 |
| The server adds 15 ms to the times that it offers | 11.2 | 9.8 |
| Each answer tells its wait, which the relay leaves out of the server's pace. Chosen. | 12.0 | 10.7 |
| That, with the slot offered 3 or 9 ms later | 12.3, 12.0 | 11.0, 10.6 |

Those are means of six seeds, good to about 0.3. The relay had taken the wait for slowness, and booked too little. A fifth of all
batches then found the model idle, so that their first row ran alone for a whole call's time. Now 6% do.

What is left is the wait itself: 34 ms in the mean, which is twice the deviation of a run's time. Sending later trades it for
more idle starts. Sending the rows as one request would avoid both, but only `max_batch` can say that the model takes it.

## JSON tensors

MLServer 1.7.0.dev0 (a325e523) ran from its source, with its telemetry, Kafka and Triton client left out. `--check` named the
setting, and four robots reached their goals on batches of 4 with an echo, and through a model with MLServer's batcher on. TorchServe was
only read: its port answers `NAME/ready` with 404, and its envelope flattens outputs and keeps one string of each input.

## The survey of 0.2.0

### The problem

`slots = 8` in front of a model that serves one call at a time drove 0 m, where `slots = 1` drove 26:
every call waited behind seven others and came too late. Batching would have added a second number to
guess, and a curve. The server has to measure all three, without costing a parallel model its slots.

### How many calls at once

Under load, a serial model and a slow parallel one look alike: by Little's law both give the same time
for the same number of calls in flight. Telling them apart needs a call that had the model alone.

| design | serial, 8 slots, 350 ms: right after | parallel: serves after | why not |
| --- | --- | --- | --- |
| A full survey before serving (17f5d6b) | 4.5 s | 2 s; up to 9 s with a fifth of calls in the tail | The fault search and the outside check both flagged restarts. |
| One quick burst, and the full survey if it is in doubt | 4.4 s | 1 s; 7 s if noisy | Noise and tails always leave doubt. |
| Serve at once, and survey when calls prove to queue | 9 s | one call | The queue must build, be noticed and drain first. |
| That, but keep a model whose first burst ends one by one | 4.7 s | two calls | Chosen. |

Those are means of 1,000 seeds of the fake model, driven as in `tests/server/measured_model_test.cpp`.
Parallel models kept their slots in 99.6% of starts or more, and up to 6% of noisy ones paid for a needless survey.
A model that runs 2 of 8 or 4 of 16 calls at once is found after 12 s, and one with its own batcher
after 2 s. With 100 simulated robots on 50 serial servers, `slots = 8` drove 95 to 96% of `slots = 1` on two seeds,
and 98% under an earlier tuning of the relay.

What failed:

- The first test took its noise from three single calls. It took slots from a parallel model in 1% of
  starts, and in 9% with a `sigma` of 0.4. It now also compares bursts place by place.
- A call that *started* on an idle model was first taken as having it alone. A batcher merges that call
  with the next fifteen, so the baseline rose to the batch's time and the queue went unseen in 64% of starts.
- The mend for that, counting only calls that nothing overlapped, was biased: long calls are the
  likeliest to be overlapped. A lightly used model with a heavy tail then seemed to queue, stood out of the
  pool for 6 s and lost its slots, and `fresh_share` fell to 0.43. The tests had only kept models busy.
  Only the start of a call now decides, a survey has a time limit, and that fleet gets 0.94.

Still weak: with `slots = 2` and a `sigma` of 0.4, the first burst looks serial by chance in about a fifth
of starts, which then take a few seconds. A batcher with several model instances is taken for that many
plain slots. A model that runs more than half of its `slots` at once may keep them all.

### The relay must forget the queue too

A serial model's first calls queue and are given up, so relays took the server for a bad one just as it
found its limit. If its slot was then lent to another relay, the probe that would clear it took two
minutes. Twenty robots on ten servers with `slots = 8` drove 0.86 as far as with `slots = 1` (ten
simulated seeds, 0.37 to 1.00). The first guess was a pace measured during a try of two calls, but most
lost servers were suspect from their first seconds and in no tier. A relay now drops what it holds against
a server's speed when the server cuts its slots, and does not judge the speed of calls sent before: 0.99
(0.98 to 1.01). Wrong answers still count.

### A model with its own batcher

Simulated `scenarios/batching.toml` for 40 s, with `dynamic_batch = 16` in place of `batch`, in metres per
server-second. Batches formed by Leash gave 12.7 and 4.6, and single calls 3.9.

| `batch_cost`, queue delay | independent calls (dda7b13), 16, 6 and 3 slots | one slot, fanned out | and overlapped |
| --- | --- | --- | --- |
| 0.13, none | 2.7, 7.0, 4.6 | 4.9 | 9.6 |
| 0.13, 1 ms | 3.1, 7.0, 4.6 | 13.0 | |
| 0.13, 10 ms | 2.9, 6.7, 4.6 | 11.4 | |
| 0.47, none | 0.1, 1.1, 3.2 | 3.7 | 3.7 |
| 0.47, 1 ms | 0.1, 1.0, 3.2 | 4.6 | |

An independent call first waits for the run under way, so it takes half as long again as its batch,
and the best number of slots depends on the cost. Fanning a slot's rows out at one instant lets the
relay plan the batch as it does any other.

With no queue delay, which is Triton's default, the first row runs alone and the rest wait for it. Even
with that curve known exactly, the fleet drove 6.1. Such a batcher merges only what arrives while it is
busy, so the server now takes the next batch at 80% of the running one's median. The cost is the wait
of about 25 ms, which is why `max_batch` remains the better way. As real processes over KServe, 54 robots
on two servers drove 11.2 with `max_batch`, 10.2 fanned out with a 5 ms delay, and 7.3 overlapped.

#### One wide server

The scoring rule was tried on 8 slots, and it collapsed on more: the fleet tests with one server of 30 or 40 slots failed.
These are metres on one server against as many servers of one slot, in the mean of 8 to 16 seeds.

| one server of | 0.2.0 | five states | scoring, at first | now |
| --- | --- | --- | --- | --- |
| 40 slots | | 0.98 | 0.21 | 0.99 |
| 128 slots | 0.98 | 0.98 | 0.05 | 0.99 |
| 64 slots, `sigma = 0.25` and 8% in the tail | 0.81 | 0.47 | | 0.99 |
| 64 slots, 20% in the tail | 0.99 | 0.73 | | 0.98 |

- On a wide server some call has always just been cut short, so a narrow width was allowed any wait from none to its
  longest. It explained every call, and won. It now pays for that vagueness. At half of the price, or on a heavy tail at
  the price that the odds alone give, it still won.
- In 2 of 16 seeds the first burst of calls ended so close together that the model was taken for a batcher, for good.
  Gaps had been judged by the crowd in which a call began, and not that in which it ended.
- At 180 calls a second, a run of three slow ones or a slow median of eleven comes every few seconds. Each reset the
  pace, and turns were booked for 11 to 31 robots by turns. Both tests now ask more of a wide server.
- The outside check then restarted a model under one robot, and the limit fell from 8 to 1 and stayed, in 6 of 10 tries. The
  adapter holds a failed call until its connection is back, and those calls were scored as a queue. They no longer count,
  and a model that returns starts with no levels.
  A limit that falls wrongly for any other reason can still take 1,200 calls to rise.

## The curve

A median for each size would be jagged, and the relay would pick the lucky sizes. A straight line does
not fit published times (72, 77, 92 and 137 ms for 1, 2, 4 and 8). So the time is a level times a shape.
The shape is learnt from the ratios of consecutive calls, which a model that slows does not change.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Slots

For any other model, the server starts with all its slots, and offers fewer if calls take longer the more are under way. After 100 to 200 calls it tries one more
slot, and waits up to eight times as long while such tries fail. A serial model with `slots = 8` thus drives about 97% as far as with `slots = 1`.

The server finds a model's own batcher by calls that end together. It looks again after a minute, and then ever more rarely.
[The journal](measuring-models.md) has the method, and the [known issues](../docs/known-issues.md) name the models that are still misjudged.
Calls that a pause of the model held up are not counted, and a quota of processor time is not taken for a batcher if each call outlives two of its bunches.

### On the wire

Each frame of a batch is its own request. The call starts without a lost frame once nothing of it has come for 3 ms, and runs
while any is still wanted.
