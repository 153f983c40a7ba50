# A relay that was cut off while a server drained missed it for an hour

**Found by** a model fixing status. A watcher of all relays knew better, but that relay's own page and metrics called the server dead.

**Cause.** Only the server told of its drain.

**Fix.** Relays tell each other the boots of the last 1,024 servers that they heard drain, 16 in each greeting. A drain that no relay
heard cannot be told from a death.

**Test.** `Cluster.ARelayThatWasCutOffWhileAServerDrainedHearsOfItFromTheOthers`.

**Cost.** Up to 131 bytes in a greeting.
