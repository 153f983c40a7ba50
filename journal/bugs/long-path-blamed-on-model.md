# A path that grew too long was put down to the model

Area: relay. Status: fixed.

**Found by** a model that delayed a real relay's packets to its server by 500 ms. Status said that the server was "failing, or answering wrongly",
and that its model had slowed from 79 ms to 503.

**Cause.** A server hands back a request that comes too late, and the relay timed that round trip as a call. The relay also took a request for lost
when an offer that had crossed it did not list it.

**Fix.** A request that never started is not timed. None is lost until two round trips have passed. Servers of 0.4.0 tell neither their path nor
their time, so status still blames their model.

**Test.** `Cluster.APathThatHasGrownTooLongIsNotPutDownToTheModel`.
