# A bench for a real GPU

Area: lab. Status: current.

## The problem

Every figure of ours came from a model that sleeps. Three things could differ on an accelerator: the time that it idles between batches, whether bf16's rounding fails the
proof of batches, and so how far `leash capacity` is off.

## The bench

`bench/gpu/measure` serves a transformer of pi0.5's shape with random weights, and drives real robot processes from it. The sizes of the language model and the action expert are those of openpi's
`gemma.py`. Those of the image encoder, the prompt and the ten flow steps are from memory. Positions and the norms' weights are left out.

Random weights find no goal, so the first 20 steps of each plan are the example policy's. Letting the net only scale the speed by a tenth, as `examples/conv_net.py` does, would hide nine tenths of
its rounding from the proof. So the other 30 steps are the net's own, at full size.

## What an H200 showed

[The manual](../docs/capacity.md#on-a-real-gpu) has the table. Each fleet ran once, with CUDA graphs, PyTorch 2.11 and websockets 10.4. `--eager` was not run.

| rows | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| ms inside the model's process | 25.3 | 34.0 | 54.0 | 96.8 | 180.1 |
| ms through the adapter | 29.5 | 39.3 | 58.6 | 105.6 | 199.5 |

- **The proof passes in bf16.** The first row's answer moved by 0.004 at most, over all sizes. At expiry 1,500 the server had called every size within 5 s. At 500 it reached 8 rows within 2 s,
  and then tried one more size each 11 s. Those fleets used 5 at most.
- **A busy GPU idles for 11 to 15% of the time,** where the stand-in below had shown 7 to 10%. The gap includes copying the inputs to the device. So sending the next batch ahead could
  give at most 13 to 18% more plans.
- **`leash capacity` was within 9% in metres.** From `--check`'s curve it foretold fresh shares of 0.986, 0.607 and 0.641, and the runs had 0.984, 0.600 and 0.709.
  The stand-in had suggested that this curve is always the better input. For 150 robots it was the worse. It puts 10 rows at 129 ms, where the run made a call of 9.8 rows each 115 ms.
  Why `--check`'s calls were slower is not known.

## What a stand-in showed

With the net replaced by a sleep of 20 ms and 9 ms a row, all else is real: `leash.serve` on websockets 17.2, the adapter, the relays and the robots. These are single runs of 15 s, on three cores of a busy machine.

| robots | expiry | mean rows | gap between batches | idle | metres driven | foretold from the model's own times | from `--check`'s curve |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 500 | 2.8 | 21 ms | 43%, since few want plans | 171 | 174 | 174 |
| 40 | 500 | 6.5 | 5.7 ms | 7% | 389 | 430 (+11%) | 386 (-1%) |
| 150 | 1,500 | 10.5 | 11.8 ms | 10% | 1,412 | 1,560 (+10%) | 1,469 (+4%) |

A user times a model inside its process, and that leaves out decoding and the connection. So `leash server --check` now times batches through the real adapter, and prints them as a `--curve`.
A first reading put the error at 26%. Most of that was the bench's: the example policy drives at 0.9 m/s, and the simulator's at 1.

## The gap between batches

We guessed at decoding. The largest part was in Python. A websocket's client must mask each byte, and Debian's `websockets`, which the manual has users install, lacks its C part.
It unmasked a request as one huge integer. An instant model answered ten rows, 1.5 MB, in 12.7 ms. With NumPy doing the unmasking it takes 3.0 ms.

The server also decoded a batch only once the last had ended, though relays send the next batch ahead. A thread now decodes each row as it joins a waiting call.
The result is found by the row's whole bytes, so no row can get another's. A row that is not ready is decoded as before.

`bench/gpu/measure 150@1500 --device cpu --size stand-in --warmup 10 --seconds 15` sleeps for the H200's times. These are three alternated runs, with everything on three cores of a busy machine.
The last row's program also has other changes of the same hour.

| | median gap | idle | from a reply to the next request's first byte | metres | jolts a metre | longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| before | 12.8 to 16.8 ms | 12.2 to 15.0% | | 1,243 to 1,288 | 0.22 to 0.23 | 7.3 s |
| NumPy unmasks | 9.6 to 9.7 ms | 9.0 to 9.1% | 3.5 to 3.8 ms | 1,317 to 1,337 | 0.18 to 0.25 | 6.6 to 6.9 s |
| and rows are decoded early | 8.1 to 8.2 ms | 7.9 to 8.3% | 2.0 to 2.7 ms | 1,318 to 1,383 | 0.18 to 0.38 | 6.3 to 7.0 s |

Neither change has been measured on a GPU, since none could be had. The lab's pictures are plain grey, so real cameras should gain more from early decoding.
Of the 8 ms that are left, 2.2 are inside the model's own function, before its launch. That is the floor: 2% idle. The request takes 2.3 ms to arrive, and the server 2.4 to turn round.

| tried or weighed | result |
| --- | --- |
| keep Python's large buffers, with `MALLOC_MMAP_THRESHOLD_` | no gain: 9 to 12.5 ms |
| all on one core | 2 rows took 1.1 ms, against 4 ms on three busy cores. So a decoding thread seems to wait for the scheduler there. Free cores do not show it |
| a larger `read_limit` for `websockets` | no gain: 3.1 ms against 3.0 |
| compile Beast's masking with `-O3` | 0.1 ms for ten rows |
| send the next batch while one runs | not built. It could gain 6%. It needs a second connection for each slot, and the server's measures of a model's time and width would have to allow for the wait inside the model |

A pod has still not run on a real GPU, so batches of 6 to 9 rows behind one are unmeasured. `bench/gpu/pod --real 9` is the command.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A pod in real time

`bench/gpu/pod` drives real robots from a pod whose models sleep for pi0.5's times behind `leash.serve`. Each frame has three pictures of 16 kB.
These are single runs of 15 s, with every process on three cores of a busy AMD EPYC machine. No pod has run on a real GPU.

| GPUs | robots | pictures a second | a call's way | GPUs idle | metres | simulated with that `way_ms` |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 30 | 436 | 16 ms | 13% | 449 | 450 |
| 3 | 42, too many | 471 | 21 ms | 6% | 485 | 511 |
| 8 | 80, too many for three cores | 1,110 | 75 ms | 14% | 803 | 1,015 |

The pod of eight took about 0.8 of a core by itself. `--check`'s curve includes the way, which a pod [partly wins back](../docs/batching.md), so answers from that curve are cautious.

### On a real GPU

One NVIDIA H200 served a transformer of pi0.5's size, with 3.2 billion random weights in bf16 and CUDA graphs, to real robot processes on the same virtual machine of 16 Xeon cores.
One frame took 25 ms, and 16 took 180. Each row is one run of 20 s. No promise was broken.

| robots | expiry | frames a call | median gap between batches | GPU idle | metres driven | foretold from `leash server --check`'s curve | from the model's own times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 500 | 2.3 | 20 ms | 46% | 230 | 231 (0%) | 230 (0%) |
| 40 | 500 | 3.8 | 8 ms | 15% | 456 | 463 (+2%) | 488 (+7%) |
| 150 | 1,500 | 9.8 | 13 ms | 11% | 2,012 | 1,841 (-8%) | 1,977 (-2%) |

The gaps in this table come from a build that unmasked and decoded requests more slowly. With a model that sleeps for the same times, 150 robots left that build
12 to 15% idle, and leave this release 8% idle. This release has not run on a GPU.

Batches passed [their proof](../docs/batching.md#each-size-is-proved-first), and `--check` passed every size up to 16. The size of a batch changed a row's answer by at most 0.004, in m/s or rad/s.
These commands make the same comparison on your GPU.
