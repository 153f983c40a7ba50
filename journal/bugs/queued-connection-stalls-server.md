# Behind a proxy that queues a second connection, a model with no echo drives nobody (new since 0.3.0)

**Found by** a model testing the latest fixes.

**Showed.** No fault. A 100 ms openpi model with no echo, `slots = 1`, behind a TCP proxy that passes one connection at
a time and queues the next (a mock of HAProxy's `maxconn 1`). 0 m and 0 plans in 20 s, in 2 of 2 runs. The server cycles
through "out of service" and "ready"; status calls it too slow.

**Cause.** `OpenpiClient::connect` waits in `ahead_.get()` before it closes the spent connection, and the proxy holds
the new one until the old is closed. Each call waits out the handshake's timeout. Only a refusal is handled. Close the
old one first.

**Fix.** None yet.

**Test.** `tests/known-bugs/models/queued-connection-stalls-server.py`, which is expected to fail.
