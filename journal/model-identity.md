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

It is built on the `websockets` package. For a while it had 120 lines of its own framing instead ([the patch](paths/serve-own-framing.patch)), which read into one
NumPy buffer and unmasked there. That was quicker for large calls, but the project builds on well-kept libraries, and a parser on a socket is the last place to
make an exception. Below are the medians of three runs by turns, in ms, of whole calls through the real adapter, with decoding. The machine was busy.

| the model's end | a JPEG, 22 kB | 1 row, 150 kB | 8 rows, 1.2 MB | 8 rows of floats, 4.8 MB |
| --- | --- | --- | --- | --- |
| C++ | 0.30, 0.31, 0.23 | 0.9, 1.1, 0.9 | 3.4, 3.5, 7.8 | 6.9, 7.6, 13.4 |
| own framing | 0.62, 0.79, 0.37 | 1.2, 1.5, 1.1 | 3.5, 3.8, 7.7 | 7.4, 11.1, 11.8 |
| **websockets 17.2** | 0.89, 0.66, 0.55 | 1.8, 1.6, 1.3 | 6.7, 4.6, 7.5 | 15.0, 12.3, 17.1 |
| the same, with frames of 256 kB | 0.95, 0.64, 0.63 | 1.7, 1.5, 1.5 | 5.4, 7.9, 4.8 | 9.4, 12.2, 8.9 |
| **Debian's 10.4** | 0.96, 1.06, 0.71 | 2.1, 2.3, 2.0 | 7.6, 9.6, 12.2 | 19.7, 22.5, 32.2 |
| the same, with a `read_limit` of 64 MiB | 1.07, 1.02, 0.59 | 2.2, 2.2, 1.9 | 8.7, 7.9, 13.7 | 21.3, 19.2, 30.8 |
| the same, with frames of 256 kB | 1.06, 1.10, 0.90 | 2.3, 2.3, 2.0 | 10.8, 12.1, 13.6 | 31.1, 31.7, 32.0 |

Debian's package lacks its C part, and unmasks in Python. No setting changes that. Compression is off. A larger `read_limit` gained nothing. Splitting
requests into frames (Beast's `auto_fragment`) helps one release and hurts the other, so requests stay whole.

## A slow recovery that was not reproduced

The outside check's `batched` part once took 8.9 s to have every robot back, against a bound of 5, in a run of only 2,363 m. The same seed was then run on both
releases, side by side. No difference showed. Only runs that were short of processor time drove so little, or recovered slowly, so a busy host is the likely cause. That is not proved.

| runs | 0.4.0 | with these changes |
| --- | --- | --- |
| five on two cores: metres; all back within | 2,695 to 2,871; 1.5 s | 2,795 to 2,858; 1.6 s |
| two on one core | 2,425 and 2,642; 4.3 s | 2,574 and 2,615; 1.4 s |
| one on a core that other work shared | 1,843; 3.9 s, and a wait of 18 s broke another bound | 1,746; 3.1 s |
| 30 simulated seeds with the same faults: median metres; longest wait | 3,563; 6.6 s | 3,556; 6.8 s |

## What it costs

`scenarios/batching.toml`, over 40 s, drives the same to the last digit with `names_loads` true and false: 11.39 and 10.91 m for each
server-second, on seeds 1 and 2. Each reload now costs a new proof, which is about 8 s of smaller batches for a 72 ms model with 16 rows.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Reloading weights

The block waits for running calls, and new calls wait for the block, so keep it short. Later replies name the given version and a
new load. `loading(version, new_infer)` also replaces the function. If the block raises, every call fails until another block succeeds.
That block keeps the failed block's function only if it tries the same new version again.

Reload on a thread of its own, as above. `loading` is safe inside `infer` or a signal's handler too, but there the reload holds up
serving and fails the call that it interrupts, and an exception in a handler can end the process. A block that runs inside another, as after two quick
signals, counts as failed.
