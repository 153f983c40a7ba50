# Models whose answers depend on earlier calls

Area: models. Status: current.

**Problem.** A policy copied its output buffer before the GPU had finished, so each call returned the last call's answer. `leash.serve` put the right
request's name on it. With single calls nothing compared answers, and a robot that was told to wait drove 10 m in 20 s. A history, a smoothing
filter, or a buffer for each thread does the same by other lags. The hard part is that a lag and a policy that samples look alike: both give one frame two answers.

## The trial

| option | verdict |
| --- | --- |
| Send a few frames in two orders, and refuse if answers differ | Refuses each policy that samples with no seed, which openpi's and GR00T's own do. Kept as the first stage: an exact model passes in 8 calls. |
| Learn the noise from repeats, as the proof of batches does | A lag passes for noise. |
| Regress each answer on the frames 1 to 8 calls back, in a random order | Not built. By my reckoning, a model that takes one of several old buffers explains only a seventh of its variance so, and would pass. |
| Long runs of each frame. Count how often a run's first answer is nearer to the other frame's than its last three all are | Chosen. |

By chance that happens in a quarter of the runs at most, whatever the noise is. So a sequential test of 0.25 against 0.9 refuses at most one sound model in a million.
A model that samples passes in about 60 calls, and one that lags is refused after about 150. A run is judged against the next run's end, and not the last one's, or a model that only
drifts would always lean. Runs vary in length, or replicas that take turns could. In the tests, lags of 1 to 8, a 1% smoothing and a draw among four old buffers were always refused. Six sound kinds were refused 0 times in 1,800.

## In service

A race may begin only under load. Repeating every call halves the pool, so one call in 400 is repeated, and the credit goes first to an answer that has jumped to
another robot's plan. That is what the first wrong answer of a lag looks like. The test has 2 to 12 robots, lags of 1 to 4, and one or four slots.

| attempt | answers that crossed, in the worst of 288 cases |
| --- | --- |
| Repeat the one suspect frame | 1,116. Two robots on four slots put the same robot's frame before the repeat, which then agreed. |
| And compare an exact model's answers exactly | 1,112 |
| And repeat all suspects at once | 1,912. Repeats in the same order replay the same lag. |
| Hold all suspects, so that their slots stand still, and repeat the first twice. Chosen | 0 |

A known made-up frame in place of the repeat would go stale at each reload, and take each server out of the pool in a rollout.

## What it costs

The check wraps a real model, and the simulator's fake one runs without it. [This patch](paths/lag-watch-in-simulator.patch), on the commit that added this note, wraps that one too if `WATCH` is set.
These are metres in means of seeds 821 to 823.

| scenario | without | with | change |
| --- | --- | --- | --- |
| `empty`, after 40 s of warm-up | 6,095 | 6,102 | +0.1% |
| `strict-board`, likewise | 2,525 | 2,516 | -0.4% |
| `batching` | 22,230 | 22,105 | -0.6% |
| `uneven` | 8,279 | 8,100 | -2.2% |

A 350 ms model joins 2.8 s later. With the usual 10 s of warm-up that alone costs `empty` 2.7% and `strict-board` 2.3%, on one seed. It is probably most of `uneven`'s loss too, where 50 servers also restart.

My first guess was that a repeat costs one call. With a slow model, an answer that waits for its repeat comes too late, so it costs two, and the relay sees a slow server.
Three such waits at the start and credit for two more lost 5 to 6% on the three scenarios of a 350 ms model, with the later start. Now only a suspect answer waits if time is short. Other repeats take an idle slot afterwards, and a server starts with credit for one.

## What is left

[The manual](../docs/models.md#a-model-must-not-remember-earlier-calls) lists what can pass. The worst is a race that strikes few calls: the trial then mostly clears the model.
Only the server's log gives the reason for a refusal. Status shows a server with no model.

## The trial's frames differ in task

At first both made-up frames had one task. A tester's model, whose plan depended only on the instruction and a little noise, passed that trial while it lagged, and a robot that was
told to wait drove 9.65 m. Two robots that alternate get each other's plans steadily, so no plan jumps, and no frame is repeated. The second frame now says "stop and wait". A second
trial, as `--check` makes, would have doubled the 60 calls that a sampling model needs to join. If the model refuses that task, the trial starts again with one task.

## A reserve for false alarms

One rightful jump of a plan used up the only repeat for 400 calls, and a lag that began then drove robots on each other's plans for about 1,000 ticks. Suspect plans now have a reserve of 32
repeats, which refills by one in 400 calls, and the same run gave no wrong tick. Giving it to sampling models too took their share of useful calls under 98.5%, so they still have the gap.
The new test also showed that the trial after an accusation chose its second frame by the wrong answer. It could then get two frames with one answer, and clear a model that lagged.

## One budget, priced by the evidence

Sampling models had no reserve, since their jumps were thought to be constant. That was the wrong line to draw: a jump is already measured against the model's noise, and only a model that picks among
far-apart plans jumps all the time. Such a model shows itself by repeats that differ. So all models now have the reserve, and a repeat that differs empties it.

A fleet's rightful jumps may well come more often than once in 400 calls, so the reserve would always be empty. But they come singly, and a lag makes at least two within eight calls. Half of the reserve is kept for such a second jump.

| rightful jumps before the lag | exact model, before; now | sampling model, before; now |
| --- | --- | --- |
| 1 or 10 | caught; caught | missed; caught |
| 100, singly | missed; caught at the second jump | missed; caught at the second jump |
| 45, of four robots at once, as real processes | | missed: 995 wrong ticks in 20 s |

Sound models keep the same share of useful calls, by the same test. The last row is still open. Closing it would take a repeat of every such jump, whose cost has no bound.

## A robot that asks again at once

Once pods' robots no longer backed off after a failed call, the control of the open bug's script failed in three runs of three: about 980 wrong ticks in 20 s, with no false alarm. The first jump was
repeated, differed, and emptied the reserve. That robot then asked again before any other. A lag gave it the answer to its own last frame, the repeat agreed, and the doubt was gone.
Now such an agreement counts for nothing, and the doubt waits for another robot's call. A model that serves one robot alone is as before.

The first fix let the doubt go after 32 calls of that one robot. A pod can give a GPU one robot for that long, and 2 runs of 44 then still had about 240 wrong ticks. Now only the repeats stop there.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A model must not remember earlier calls

| when | the server | cost |
| --- | --- | --- |
| before a model joins, unless its load has passed already | asks for two made-up frames in a mixed order, of which one says "stop and wait" | 8 to 10 calls; about 60 if the model samples and has [no seed](../docs/serving.md#a-policy-that-samples) |
| at the first three changes of task, about once in 400 single calls, and first of all when a robot's plan jumps to another robot's | asks for that frame again before the answer leaves | 0.25% to 0.5% of the calls |
| when those two answers differ by more than the model's own randomness | fails the call, leaves the pool, and repeats the first test on real frames | as the first test |

### What can pass

- A lag that strikes only some calls, as a race may. Only those calls that are repeated are caught.
- A lag that begins in service and gives no robot a plan like another's, or begins while false alarms have used up the repeats. There are 32 in reserve, of which half are kept for plans that jump together. A model whose repeats differ has none. Such a lag lasts until the next repeat, up to 400 calls later.
- A lag of over 8 calls, or over the model's `width` if that is more.
- An effect that is smaller than the model's randomness, or that touches only `done` and named values. Give a model that samples a seed.
- A lag behind a response cache, which repeats the wrong answer. Turn the cache off, since real frames never repeat.
