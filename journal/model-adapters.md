# Adapters: one connection for each slot, thrown away when in doubt

Area: models. Status: current.

openpi has no request id, deadline or cancel. A client that gives up on frame 10 and sends frame 11
reads frame 10's answer, and Leash would label it as fresh. Closing the socket does not stop the work.

| option | verdict |
| --- | --- |
| Count abandoned requests, and skip that many replies | One miscount mislabels every later plan. |
| Reconnect at each missed deadline | The next request waits behind the old work, on a slot that looks free. |
| Wait for the late reply with the slot taken; reconnect only after `timeout_s`, and rejoin after a warm-up call | Chosen. The warm-up queues behind the old work, so it proves that the model is free. |

Each slot has a thread with blocking calls. Decoding a large JPEG takes 5 ms, which the server's
loop should not spend.

## Trials

- openpi's own `WebsocketPolicyServer` (commit 15a9616, websockets 17.2), with a dummy policy whose
  first call took 55 s, drove two robots for 100 s. The first plan ran at 55.1 s. The server was then
  replaced by one with another version: the logs name the old version until 80.5 s and the new one
  from 81.5 s. Every promise was kept.
- tritonclient 2.46 called `leash fake-model kserve` with binary and JSON inputs, and read its
  replies, errors and metadata. That checks the format code, which the adapter shares.
- KServe's own `ModelServer` (Python, 0.20.0 at commit aaac4e2, on uvicorn), with a dummy model, drove four
  robots for 62 s, with binary replies from one server and JSON from another. One was then replaced by
  another version: the logs name the old one until 28.1 s and the new one from 31.9 s, and a robot pinned to
  the new one stood until then. Every promise was kept. Neither Debian nor conda-forge had a server of this
  protocol to install, and Triton was not tried. The trial found:
  - With `--workers 2 --event-loop asyncio` it leaves Nagle's algorithm on, and writes the header and the
    body apart. Two requests with an 8x8 image took 94-120 ms. Acknowledging at once (`TCP_QUICKACK`)
    brought one request to 2-7 ms. The served fake turns Nagle off, so no test had shown it.
  - It turns each tensor into a Python list. A call took 50-125 ms at 224x224 and 5-9 ms at 8x8, on a
    crowded machine. It also decodes BYTES as UTF-8, so it refuses a JPEG.
  - `--check` passed a plan of NaNs, and one of 150 steps, both of which relays drop. Cutting a long plan
    short was rejected, since an oversized answer is also how a broken model shows itself.
- openpi's server was later run with its own ALOHA, DROID and LIBERO input transforms in front of a dummy
  model, and `--check` passed for each. vLLM-Omni, SGLang and Triton were not run: their habits were read from
  their sources and are played by mocks in the tests.

## What failed

- Float images took about 2.5 ms more than bytes, in a division for each value and in copies of the
  600 kB tensor. A table of 256 levels and one reserved buffer brought that to about 1 ms.
- The served fake model refused the default warm-up instruction, so a default config never joined.
  The lab had hidden this by passing an instruction of its own.
- Fleets behind the adapters drove 8.5% (openpi) and 7.8% (KServe) less far than with the built-in
  model, against a goal of 5%. The adapter's time was the first suspect. Decoding straight into the
  tensor, when no scaling is needed, cut it from 0.62 to 0.47 ms, and left the gap at 7.4% and 8.3%.
  Most of it is that the built-in model can cancel its slowest calls: without that it loses 5.3% by
  itself (4.4% in the simulator), and the adapters are 2.2% and 3.1% behind. The served fake could
  stop when its client hangs up, but real servers do not, so it does not. See "The budget" below.
- Float images still took anything from 0.8 to 3.5 ms from run to run. Keeping freed memory in the
  process (`mallopt`) made it 0.5 to 1.0 ms.

## The budget

The goal was a fleet within 5% of the built-in model's. Calls that cannot be stopped take 3% of the pool's
time, and fewer slots also mean shorter turns, so the simulator loses 4.5% with no adapter at all. Each
millisecond costs nearly 2% more. A stock server cannot meet the goal unless its adapter takes a quarter of
a millisecond.

| option | verdict |
| --- | --- |
| Make the adapter faster | In a crowded fleet a call's 1.1 ms were 0.15 in two thread hand-overs, 0.16 in decoding, 0.55 in the socket and the model's end of it, and the rest in small pieces, all with cold caches. Running the client on the server's loop would save a seventh, and put a 5 ms decode there. Not built. |
| Count a slot as hung as soon as its budget is over | No change in the simulator. |
| Close the connection at the deadline | Frees nothing on a real server. |
| Tell the model its budget, as one more input | Chosen. It needs three lines in the model, and is safe if ignored. |

The served fake keeps to its budget only as far as its scenario's `cancel_step_ms` allows, which is the
built-in model's own rule. No stock server does this by itself, so the docs give both cases.

Real processes at commit 24c5be4, one fleet at a time on an idle machine, in metres for each server-second:

| model | seed 101 | 102 | 103 | against built in, like for like |
| --- | --- | --- | --- | --- |
| built in | 0.2283 | 0.2259 | 0.2285 | |
| openpi, with a budget | 0.2237 | 0.2236 | 0.2223 | -1.0 to -2.7% |
| KServe, with a budget | 0.1674 | 0.2227 | 0.2224 | -1.4 and -2.6%; -27% |
| built in, cannot cancel | 0.2161 | 0.2134 | 0.2175 | |
| openpi, cannot cancel | 0.2135 | 0.2110 | 0.2138 | -1.1 to -1.7% |
| KServe, cannot cancel | 0.2127 | 0.2121 | 0.2155 | -0.6 to -1.6% |

Against the built-in model that can cancel, the last two rows are 5.7 to 6.8% behind.

In KServe's first run, robots missed 21,311 ticks, each with a late bare timer beside it. That seed's six
runs waited 247 s for the host's processors, and the other seeds' 8 and 21 s. Three more KServe runs, at
01430b3 with seeds 201 to 203, drove 0.2240, 0.2231 and 0.2236.

## Figures at 0.2.0

`examples/conv_net.py` under ONNX Runtime on one core of an AMD EPYC, with 40 robots and three seeds over each protocol:

| `batch` | metres a server-second | `fresh_share` | longest wait |
| --- | --- | --- | --- |
| 1 | 12.5 to 14.7 | 0.38 to 0.44 | 15 s |
| 16 | 32.9 to 33.3 | 0.98 to 0.99 | 3.5 s |

`adapter_bench`, median and p99 of 500 calls in ms, the worse of two runs on a busy machine:

| camera's JPEG | `pixels` | rows | openpi | KServe |
| --- | --- | --- | --- | --- |
| 224x224, 22 kB | `jpeg` | 1 | 0.3, 0.3 | 0.3, 0.4 |
| | `uint8` | 1 | 0.7, 0.8 | 0.7, 1.6 |
| | `uint8` | 8 | 3.1, 5.0 | 2.9, 4.3 |
| | `float32` | 1 | 1.4, 1.9 | 1.1, 1.5 |
| 640x360, 41 kB | `uint8` | 1 | 1.0, 1.2 | 1.1, 1.5 |
| | `float32` | 1 | 1.7, 2.9 | 1.4, 2.2 |
| 1920x1080, 363 kB | `jpeg` | 1 | 2.4, 3.1 | 2.2, 2.8 |
| | `uint8` | 1 | 5.5, 5.7 | 5.5, 5.7 |
| | `uint8` | 8 | 13, 19 | 15, 29 |

## In detail

These details stood in the manual, which keeps only what a user acts on.

### When the model misbehaves

`leash server` stays in the pool while its model answers, and at least one slot has a connection that has passed a warm-up call.
To **check** a quiet model, the server sends the warm-up's frame again after 10 s without an answer. The wait is only 1 s after a failed call,
and in the minute after the version has changed.

| the model | the server |
| --- | --- |
| is down, or loading | tries every 250 ms, at each address of its name, and joins after a good call on each connection |
| answers late | keeps the slot taken until then, and discards the answer |
| rejects a frame: status 400 or 422 | tells the relay that the request is at fault, and keeps that robot out of batches until it gets an answer. So too for a frame that cannot be decoded |
| raises an error: status 413 or 500, an unreadable body, or openpi's text or close code 1009 or 1011 | does the same while other frames get answers. From the fifth error in a row, it blames the model |
| is busy: status 429 or 503, or the 400 of Triton before 2.42 for a full queue | offers one slot fewer for a while, and the relay tries elsewhere |
| is silent for `timeout_s`, breaks the connection, or gives another status | keeps that slot taken until a new connection is warm, so a late reply meets no other request |
| has answered before, but leaves a warm-up unanswered | also asks on a new connection, once in each `timeout_s` for all its slots, and starts over once that is answered |
| answers nothing for `timeout_s`, even in a trial, or fails a check | leaves the pool until it answers |
| starts again on a computer that closed no connection | finds that out within a second, by TCP's probes |
| refuses new connections, as Triton does at shutdown | finishes its calls and closes its own |

### Cost

What an adapter adds to a call, for a 224x224 `uint8` input on loopback. These are medians from
`build/bench/adapters/adapter_bench` on an AMD EPYC, and the protocols differ little.

| the camera's JPEG | 1 row | 8 rows |
| --- | --- | --- |
| 224x224, 22 kB | 0.7 ms | 3 ms |
| 1920x1080, 363 kB | 5.5 ms | 15 ms |

32 rows of `float32`, 19 MB, take 40 to 55 ms on three busy cores. `float16` halves those bytes, and `uint8` quarters them.

The model's end adds to that time. These are the ranges of three medians on a busy machine, and `bench/adapters/instant_model.py` has the commands.

| the model's end | a JPEG, 22 kB | 1 row, 150 kB | 8 rows, 1.2 MB | 8 rows of floats, 4.8 MB |
| --- | --- | --- | --- | --- |
| C++ | 0.2 to 0.3 ms | 0.9 to 1.1 ms | 3 to 8 ms | 7 to 13 ms |
| `leash.serve`, websockets 17.2 | 0.5 to 0.9 ms | 1.3 to 1.8 ms | 5 to 8 ms | 12 to 17 ms |
| `leash.serve`, Debian's 10.4 | 0.5 to 0.7 ms | 1.2 to 1.7 ms | 6 to 7 ms | 14 to 18 ms |

While a call waits for its slot, the server decodes that call's frames, unless the model takes a budget as an input.
Each past frame, view and goal image is decoded too, so have the camera deliver the model's size. An adapter costs the
everyday fleet 1 to 3% of its metres, and a batching one up to 10%.
