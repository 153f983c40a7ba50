# GR00T's adapter, and what each adapter costs

Area: models. Status: current.

## What the source says

We read `gr00t/policy/server_client.py` of NVIDIA/Isaac-GR00T at 840354c7 and 273b51f0, and the checks of inputs in `gr00t_policy.py`.
The server is one ZeroMQ REP socket. A request is a msgpack map of `endpoint`, `data` and `api_token`. A reply is a list of the actions and
the info, or a map with `error`. We had expected one format of arrays. The first commit uses `np.save`, and the second msgpack-numpy. Leash reads both, and
the config says which to send. Nothing has run against GR00T itself.

## libzmq or a plain socket

libzmq reconnects silently and keeps a request for the next process, while a slot has to know that its model went away. It would also be one more
library in every package. The part of ZMTP that a REQ socket needs is 60 lines on the `Socket` that the other clients use, with its deadlines
and TCP probes. So we wrote those, test them against libzmq, and fuzz them. A REP socket returns each request's envelope, so an id there names the
request with no help from the model.

## Cost

Medians in milliseconds from `bench/adapters`, for a model that takes 224x224. The three cores were busy, and rows were hardly decoded side by side.
The model's end is C++ for the first two protocols, and Python for GR00T.

| call | openpi | KServe | GR00T |
| --- | --- | --- | --- |
| a JPEG of 22 kB, passed on | 0.2 | 0.3 | 0.2 |
| 1 row of `uint8` | 0.9 | 0.9 | 0.7 |
| likewise, from 1920x1080 | 7.7 | 7.1 | 7.5 |
| 8 rows of `uint8` | 6.8 | 5.9 | 5.3 |
| 8 rows of `float16` | 8.2 | 7.8 | 8.0 |
| 8 rows of `float32` | 11 | 8.3 | 16 |
| 32 rows of `float32`, before | 97 to 105 | 85 to 98 | 83 |
| likewise, now | 45 to 51 | 39 to 41 | 54 |

The worst gap was the largest call, and it was page faults: 9,500 a call. Its three buffers of 19 MB each were mapped and unmapped every time. A higher
threshold for `mmap` changed nothing, since the server set its own. With no `mmap` and a pad of 64 MB, the faults are gone. The bench's peak memory, with
the model's end in it, rose from 163 to 262 MB. Decoding the 32 JPEGs on one core, about 18 ms, is the floor. The rest is mostly copies, two of which a gathered write could save.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What an adapter costs

For a 224x224 `uint8` input, an adapter adds these medians to a call, by `build/bench/adapters/adapter_bench` on an AMD EPYC. `leash.serve` adds about 1.5 ms more for one row, and 7 ms for eight.

| the camera's JPEG | 1 row | 8 rows |
| --- | --- | --- |
| 224x224, 22 kB | 0.7 ms | 3 ms |
| 1920x1080, 363 kB | 5.5 ms | 15 ms |

So have the camera deliver the model's size, and prefer `uint8` to floats. An adapter costs a fleet 1 to 3% of its metres, or up to 10% with batches.
