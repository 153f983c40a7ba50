# Model calls: whose answer, which version, which row

Area: models. Status: replaced by [model-identity.md](model-identity.md).

Each trial here was a `leash run` against a small Python server of KServe v2, with 38bda4f beside it.

## Swapped replies

A server that swapped the replies of two connections drove 6,173 ticks on other robots' plans, because ids
counted from 1 on each connection. With a random prefix for each process it drove none.

openpi has no id, and its stock policies rebuild their reply, so nothing comes back.

| option | verdict |
| --- | --- |
| Always send an id | A policy that takes its inputs as keywords would fail on every call. |
| Send one only if configured | The default would stay unsafe for models that could echo. |
| Offer one in the warm-up, and keep to it if it comes back | Chosen. A state that comes back is checked too. |

The prompt is not used as an echo: the warm-up's is lower case, so a model that lowers its prompts would seem
to echo, and then fail for real ones.

## Versions

Two Triton models both report "1". Robots and relays compare versions as strings, so a server has one name.

| option | verdict |
| --- | --- |
| Prefer the configured version | It would hide a new version loaded behind the same server, and break pins to reported names. |
| Always add the model's name from the URL | It would break every pin to a Triton version, in the middle of an upgrade. |
| `version/number`, only where both are there and the number is small | Chosen. Only pins to a bare number on servers that also set `version` must change. |

That left two models with no `version` both logged as "1", which is a wrong record. So the URL's name is now the default, and
`version = "1"` keeps an old pin.

## One 503

Any status but 400, 422 and 500 dropped the connection, and one lost connection took the whole server out. With
16 slots, the 1.5 s after a 503 had 48 calls against 74 before it. Now it has 76 against 79. A slot that does lose
its connection keeps its call unfinished until it is warm again. The server then needs no count of working slots.

Triton's shutdown cannot be seen on an open connection: it refuses new ones, goes on answering and reporting
ready, and waits up to its exit timeout for clients to close. Reconnecting every slot now and then would put
handshakes in front of calls, so one more thread opens a new connection each second.

## Rows

This is how 0.2.0 did it. [measuring-models.md](measuring-models.md) has the proof that replaced it.

Nothing in either protocol says which row is whose. Sending a batch twice, rotated, would miss a model that
itself rotates, so the test compares each row with the same input sent alone. It first ignored differences under
1e-4, and could then tell only 2 of the example net's 16 rows apart. That floor now guards only the verdict "wrong".

A model that fails a batch does not say for which row. Halving finds it in about 2 log n calls, which may not fit
the budget, so each slot also remembers the robot and sends its next frames alone.

## Against 38bda4f

40 robots and 20 servers for 40 s, old and new side by side on a crowded machine, in metres for each
server-second. Both had the same relay. No promise was broken.

| seed | openpi, old | new | KServe, old | new |
| --- | --- | --- | --- | --- |
| 1 | 0.185 | 0.182 | 0.182 | 0.189 |
| 2 | 0.178 | 0.177 | 0.171 | 0.177 |
| 3 | 0.187 | 0.185 | 0.189 | 0.179 |

With the new relay as well, at 4505b48:

| seed | openpi, old | new | KServe, old | new |
| --- | --- | --- | --- | --- |
| 1 | 0.183 | 0.190 | 0.177 | 0.184 |
| 2 | 0.171 | 0.160 | 0.176 | 0.176 |
| 3 | 0.170 | 0.173 | 0.180 | 0.196 |

Batches cost more. With 40 robots on two 72 ms servers of `batch = 16`, for 25 s, three seeds drove 604 to 711 m with
the built-in model, 566 to 600 m over openpi and 580 to 617 m over KServe. Preparing and sending 16 rows should
explain about 3% of that gap. The machine was crowded, and the rest was not traced.
