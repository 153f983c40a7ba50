# A relay with an empty book steered through a confirmed hold

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. A relay that was off for a site's first hold drove a robot 2 m. A wiped relay drove
one 1.1 m in the 2.5 s before its line came up.

**Cause.** An empty book counted as proof that no order was given, from the relay's first instant.

**Fix.** The keyring says whether a site gives orders. If it does, only other relays can show that a relay has caught up. See [the
quorum](../quorum.md).

**Test.** `Quorum.IsAwaitedByARelayThatWasOffForTheFirstOrder` and `Quorum.IsNotMadeByRelaysThatHaveRestarted`.
