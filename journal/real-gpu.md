# A bench for a real GPU

Area: capacity. Status: open.

## The problem

Every figure of ours comes from a model that sleeps. Three things could differ on an accelerator: the time that it idles between batches, whether bf16's rounding fails the
proof of batches, and so how far `leash capacity` is off.

## The bench

`bench/gpu/measure` serves a transformer of pi0.5's shape with random weights, and drives real robot processes from it. The sizes of the language model and the action expert are those of openpi's
`gemma.py`. Those of the image encoder, the prompt and the ten flow steps are from memory. Positions and the norms' weights are left out.

Random weights find no goal, so the first 20 steps of each plan are the example policy's. Letting the net only scale the speed by a tenth, as `examples/conv_net.py` does, would hide nine tenths of
its rounding from the proof. So the other 30 steps are the net's own, at full size.

**It has not run on a GPU,** since none could be had. It has run on a processor with a tiny net, which leaves the CUDA graphs untried. So whether bf16 passes the proof is still not known.

## What a stand-in showed

With the net replaced by a sleep of 20 ms and 9 ms a row, all else is real: `leash.serve` on websockets 17.2, the adapter, the relays and the robots. These are single runs of 15 s, on three cores of a busy machine.

| robots | expiry | mean rows | gap between batches | idle | metres driven | foretold from the model's own times | from `--check`'s curve |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 500 | 2.8 | 21 ms | 43%, since few want plans | 171 | 174 | 174 |
| 40 | 500 | 6.5 | 5.7 ms | 7% | 389 | 430 (+11%) | 386 (-1%) |
| 150 | 1,500 | 10.5 | 11.8 ms | 10% | 1,412 | 1,560 (+10%) | 1,469 (+4%) |

A user times a model inside its process, and that leaves out decoding and the connection. So `leash server --check` now times batches through the real adapter, and prints them as a `--curve`.
A first reading put the error at 26%. Most of that was the bench's: the example policy drives at 0.9 m/s, and the simulator's at 1.

The gap itself is not mended. With an instant model, 16 rows take 7 to 8 ms on cores that nothing else gets, and 10 to 12 on busy ones.

| tried or weighed | result |
| --- | --- |
| keep Python's large buffers, with `MALLOC_MMAP_THRESHOLD_` | no gain: 9 to 12.5 ms |
| all on one core | 2 rows took 1.1 ms, against 4 ms on three busy cores. So a decoding thread seems to wait for the scheduler there. Free cores do not show it |
| send the next batch while one runs | not built. It could gain the idle share at most, and a real GPU's host should first show how large that is |
