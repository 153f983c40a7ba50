# A relay that woke from a freeze showed standing robots as driving

Area: status. Status: fixed.

**Found by** a model checking a record against the promises.

**How it showed.** Status reached a site's only relay as it woke from 7 s. It showed robots that had stood for 5 s as driving and just heard, beside the fault `relays_paused`.

**Cause.** Heartbeats waited in the socket, and counted as heard when they were read.

**Fix.** Status dates a report that was sent before the relay woke by the robot's own stamp. Steering is unchanged.

**Test.** `Cluster.WhatWaitedThroughARelaysPauseIsNoNewsOfARobot`.
