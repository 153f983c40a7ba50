# A relay that was cut off while a server drained missed it for an hour

Area: status. Status: fixed.

**Found by** a model fixing status. A watcher of all relays knew better, but that relay's own page and metrics called the server dead.

**Cause.** Only the server told of its drain.

**Fix.** Relays tell each other the boots of the last 1,024 servers that they heard drain, 16 in each greeting. A drain that no relay
heard cannot be told from a death: a server that is stopped and one that is killed, after their links are lost, send
every relay the same packets. To wait for a relay would only hold up the exit, and fail at a longer outage. To forget
each server that went during an outage would hide those that the outage killed.

**Test.** `Cluster.ARelayThatWasCutOffWhileAServerDrainedHearsOfItFromTheOthers`.

**Cost.** Up to 131 bytes in a greeting.
