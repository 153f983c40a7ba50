# Letting the server find out what its model can do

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

## Counting slots

Under steady load a serial model and a slow parallel one look alike. So calls in large crowds are compared with calls in
small ones, and a suspicion is checked by offering fewer slots for a few calls. Starting from one slot was rejected,
since every restart of a parallel model would pay for it. Each kind of model is right in at least 95% of 200 seeds.

What failed:

- Trying one more slot after 8 s, 40 s and so on made all servers stumble together: a serial model with `slots = 8` drove
  85% as far as with one. The rest is now counted in calls and jittered, and one slow call can end a try.
- Calls that were cut short all take the same time. As a yardstick they proved that a serial model ran eight at once.
- A slow spell also crowds a model, so it looked like a queue. A crowd that has been shown harmless is now doubted only
  if a lone call did well at the same moment.

## Figures

Simulated, seeds 4 to 6. Real processes ran on four shared cores, once over each protocol, so they are rough. The first
three rows have 54 robots on two 72 ms servers.

| model | measured against | simulated | KServe | openpi |
| --- | --- | --- | --- | --- |
| each size compiles for 0.5 s | a sound one, from 30 s | 95 to 110% | 103% | 103% |
| batches fail for the first 5 s | the same | 78%, 100% and 92% | 90% | 97% |
| calls of over two rows start to fail | a limit of two, from 5 s later | 97 to 101% | 96% | 98% |
| six servers of 8 slots slow by half | `fresh_share` | 0.99 | 0.99 | 0.98 |
| serial, with `slots = 8` | `slots = 1` | 92 to 96% at 350 ms | 103% at 150 ms | 104% |

The 78% is the worst of nine seeds; the others gave 92% or more. There the relay kept to batches of 15 and 16, perhaps
since the curve was too flat at first. A firmer first guess only moved the bad run to another seed.

`scenarios/batching.toml` drove 14.0 to 14.2 m per server-second on seeds 11 to 13, and 803864e 12.8 to 13.7. Relays
changed too.

The hope of less code was wrong. Timing and slots take about 920 lines, where the survey took 850, though they now hold the
halving of failed batches too. The proof and its timing take 400, where the test of three rows took 140.

## A batcher with no queue delay

It drives 11.0 to 11.7 m, against 14.3 with a delay of 1 ms, and 9.2 to 9.6 at 803864e. The gain came from an optimistic
first guess at the curve, since relays never try a size that is priced too high, and from offering a run's own time without its wait.

Two things stand in the way of more. Rows must be sent before the running batch ends, at a moment that nobody knows, so
they wait about 20 ms. And a quarter of all batches find the model idle, so that their first row runs alone for a whole call's
time. Offering the slot 11 or 24 ms sooner gave 10.6 and 9.5 m. Sending the rows as one request would avoid both, but only
`max_batch` can say that the model takes it.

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

### The curve

A median for each size would be jagged, and the relay would pick the lucky sizes. A straight line does
not fit published times (72, 77, 92 and 137 ms for 1, 2, 4 and 8). So the time is a level times a shape.
The shape is learnt from the ratios of consecutive calls, which a model that slows does not change.
