# A server called its frozen model ready again

Area: models. Status: fixed.

**Found by** a model testing servers and models. With idle connections, it left the pool at 10 s and came back at 20 s.

**Cause.** Open connections were taken for a sound model.

**Fix.** A timer takes the model out of service when it has answered nothing for `timeout_s`, and only an answer brings
it back.

**Test.** `Adapter.AFrozenModelStaysOutThoughNoNewConnectionGetsThrough`.

**Cost.** None.
