# A pod sends each GPU's next call ahead

Area: models. Status: current.

## The problem

In the simulator a GPU starts its next call the instant that the last one ends. A real call is first decoded, stacked, packed, masked, sent and unmasked: 2.3 MB for five rows of three pictures.
`bench/gpu/pod` puts a process behind `leash.serve` in each GPU's place, which sleeps for pi0.5's times and notes when each call begins and ends.
Two overloaded servers of one GPU each left a median gap of 20.6 ms after calls of 87 ms. They drove 212 m, where the simulator drove 265.

A profile gave about 8 ms of each call to decoding, most of it done early, 4 ms to the rest of the server, and 6 ms to Python. No one part was large.
The aim was that GPUs idle under 3% of the time while rows wait, which is 2.6 ms a call.

All real figures here are from three AMD EPYC cores of a virtual machine whose 32 cores had a load of 60 to 340. The runs had priority on those three. Stolen time was under 0.2%.

## Options

| option | result |
| --- | --- |
| Make each step quicker | Not enough: Python's part alone is over 2.6 ms, and belongs to the user's `websockets`. |
| `slots = 2` | Not tried again. A model that queues then holds each call for a whole other one, which [loses 3 to 15%](measuring-models.md). |
| **Send the next call as long before the last ends as a call spends on its way** | Built. The model is never short of a call, and a call hardly waits. |

The way cannot be told from outside, since the server sees only whole calls. So the model states its part: `leash.serve` gives `served_ms`, and the adapter takes the rest as the way.
A model that says nothing gets no call ahead, and no second connection. A lone server gets none either, because its relays size and time its calls.

Three things had to follow.

- A call that went ahead is timed from when it could have begun, so that waiting behind a slow call does not spoil the curve.
- A GPU is worth `call / (call - way)` slots, or the pod would give no credit for the time that it has won.
- Trials go ahead too. They had waited for an idle GPU, which a busy one now never is.

## What each change gains

The scenario's `way_ms` gives the simulator such a way. These are metres in 20 s on one seed, with pi0.5's curve and 12 ms.

| GPUs, robots | nothing goes ahead | calls go ahead | no way at all |
| --- | --- | --- | --- |
| 4, 45 | 793 | 897 | 899 |
| 4, 70 | 920 | 962 | 1,161 |
| 8, 90 | 1,610 | 1,800 | 1,800 |
| 8, 110 | 1,597 | 1,808 | 2,070 |
| 8, 150 | 1,909 | 2,098 | 2,382 |

As many rows pass as with no way. A short pool still drives less far, because each plan is 12 ms older. So the way is still worth shortening.

With real processes, 42 robots overloaded a pod of three GPUs for 12 s. Each cell has two seeds, run alternately.

| | median gap, ms | GPUs idle | metres |
| --- | --- | --- | --- |
| calls go ahead by the mean way | 4.2, 3.7 | 9.8%, 7.3% | 375, 385 |
| and each known row is decoded only once | 4.6, 3.7 | 8.6%, 7.6% | 380, 386 |
| and they go ahead by the way's mean deviation too | 1.8, 2.1 | 6.5%, 6.5% | 388, 389 |

We had guessed that the known row mattered most, since all of a batch waits for its three pictures. Keeping it saves 4% of the server's processor time, and its gain in metres is within the noise.

## Against the aims

**Idle under 3% while rows wait: not shown.** On the overloaded pod of three, the median gap is 2% of a call, and a quarter of the gaps are over 7 ms. In all, its GPUs idle for 6.2 to 6.5%.
About 1 ms of each gap is Python's, which unpacks a request only once it is free.
We did not divide the rest between calls that came late, the call after each trial, and moments with no row. The way was 16 to 22 ms here, and varied with the machine's other work.

**1,100 pictures a second: reached, but on too few cores to drive well.** A pod of eight passed 1,110 pictures a second of 224 by 224 and 16 kB, and used about 0.8 of a core.
With 80 robots and eight Python processes on the same three cores, the way rose to 75 ms, and the fleet drove 21% less than the simulator with that way.

**Within 5% of the simulator.** One run of each:

| fleet | `leash run` | `leash sim` | |
| --- | --- | --- | --- |
| 80 robots, a pod of 8 built-in fake models; one is killed and one paused | 1,585 m | 1,575 m | +0.6% |
| 110 robots, likewise | 1,868 m | 1,841 m | +1.4% |
| 30 robots, 3 GPUs behind `leash.serve` | 449 m | 450 m | -0.1% |
| 42 robots, likewise | 485 m | 511 m | -5.1% |

For the last two the simulator was given the run's own mean way. Two more seeds of the last gave -3.7% and -3.3%. The 110 robots jolted twice as often as in the simulator, 1.07 against 0.54 a metre.

No GPU could be had, so `bench/gpu/pod --real 9` has never run. The times of 6 to 9 rows on an H200 are still those of [the earlier bench](real-gpu.md), which has 8.
