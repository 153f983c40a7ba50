# Status left out a dead relay's robots, and did not say so

Area: status. Status: fixed.

**Found by** a model reading the manual.

**How it showed.** With no watcher, a relay's death ended the findings of its dead robots. Status then named only the relay.

**Cause.** Only a watcher remembers a relay's lists, and status did not say when it had none.

**Fix.** `relay_down` says that this is not known, unless the watcher had heard that relay.

**Test.** `Absence.TheRobotsOfARelayThatDiedBeforeTheFirstLookAreNotKnown`.
