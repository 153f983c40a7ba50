# Models say what they are

Area: models. Status: current.

## The problem

Three bugs of 0.4.0 could not be mended at the server, since the wrong reply was, byte for byte, one that a sound model could give.

| bug | with real processes |
| --- | --- |
| [A proxy crosses the replies](bugs/crossed-replies-with-no-echo.md) of a model with no echo | 704 ticks on another robot's plan |
| [Middle rows trade places](bugs/middle-rows-traded.md) after a reload under the same version | 1,629 such ticks |
| [A balancer hides a reload](bugs/metadata-version-stale.md) of a model whose version is only in its metadata | new weights logged as the old |

So a reply must now name its request, its version and, for batches, its load.

## The operator's word

| option | verdict |
| --- | --- |
| Refuse all other models, and delete the old defences (about 200 lines) | vLLM-Omni, SGLang and Triton's ONNX backend could not serve or batch at all. |
| One switch, such as `trust_model = true` | Triton lacks only the load. That switch would also excuse its version, so a model that ceased to name one would drive under the config's. |
| A word for each fact: `cannot_name` | Chosen. `--check` prints the list to paste. |
| A proxy that adds the names | It sees neither a reload nor a crossing behind it. |
| A load id that is baked in at export | It does not change when the code around the weights does, and that code is what mixes rows. |

The log gets what each reply really lacked, and not the config's list. The field is optional, and a sound reply sets it to zero: a
relay of 0.4.0 drops unknown fields, so its absence has to mean "not known". It costs three bytes a plan. The load id stays in the server.

Triton's version `1` counts as named. It changes with the weights that Triton loads, and the name before it comes from the URL or the config, as before.

## A proof for each load

Keying the old list by version and load was the first idea. It batches only while the same load answers twice running, so behind a
balancer it would have lost all that batches gain. These were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| One proof for the version, and only the largest size for each load | A flaw of one smaller size passes, and new weights first fail the old examples, which blames a sound model. |
| Send each trial over the connection of its load | No use where a balancer picks a replica for each request. |
| Make each trial for the load that answered last | With replicas that take turns, it is wrong every time. |
| Remember, for each load, which one answered the next call | Chosen. It is right for turns, and mostly for a balancer of connections. At random it is right once in N. |

A real batch is as large as the least proof among recent loads allows, and is judged by the proof of the load that answers. In
`tests/server/loads_test.cpp`, 2, 4 and 8 replicas answered 98, 97 and 97% of full batches by turns, and 96, 92 and 79% at random (three seeds).
With 0.4.0's one proof they would have kept about 98%, and a flawed newcomer would have driven.

## leash.serve

It speaks openpi's protocol, and not KServe's, which the standard library alone could serve. openpi's has nested inputs, tells text
from JPEGs, keeps a connection on one replica, and is what the packaged config dials.

`infer` runs on the caller's thread, where torch's modes and device were set. Its outputs are copied before the next row or call, since
a model may reuse its buffer. A load is a block, and not a call afterwards: between the weights' change and that call, replies would have had the old name.

It states its width, which the server had to [guess from noisy times](measuring-models.md). Widths add up over `replica_id`, and not
over the load id, which changes in place and would count one process twice.

The first build was on the `websockets` package ([the patch](paths/serve-on-websockets.patch)). The medians below, in ms, are of whole calls through
the real adapter, with decoding. The machine was busy, and the C++ model's own figure for the largest call ranged from 7.9 to 14.2.

| the model's end | a JPEG, 22 kB | 1 row, 150 kB | 8 rows, 1.2 MB | 8 rows of floats, 4.8 MB |
| --- | --- | --- | --- | --- |
| C++, beside the next three | 0.36 | 1.1 | 7.9 | 11.7 |
| 0.4.0's example, on Debian's websockets 10.4 | 0.55 | 1.8 | 12.6 | 33.1 |
| the first build, on 10.4 | 0.65 | 2.0 | 12.8 | 32.8 |
| the first build, on 16.0 | 0.69 | 1.5 | 8.7 | 19.1 |
| C++, three later runs | 0.32 to 0.40 | 1.1 to 1.2 | 3.5 to 5.3 | 7.9 to 10.5 |
| as shipped, by turns with those | 0.76 to 0.83 | 1.4 to 1.6 | 3.7 to 5.5 | 7.7 to 10.4 |

Debian's package lacks its C part, and unmasks in Python. No public call changes that, or its copies. So the file has its own 60 lines
of framing, which read into one NumPy buffer and unmask there. That also removed asyncio and a dependency whose interface changes
between releases. The price is a parser of our own, which the tests put to the package's client and to random frames.

## What it costs

`scenarios/batching.toml`, over 40 s, drives the same to the last digit with `names_loads` true and false: 11.39 and 10.91 m for each
server-second, on seeds 1 and 2. Each reload now costs a new proof, which is about 8 s of smaller batches for a 72 ms model with 16 rows.
