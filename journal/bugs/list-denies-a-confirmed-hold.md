# `list` denied a confirmed hold

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. A wiped relay that heard nobody answered that no order is in force, with exit
status 0.

**Cause.** An empty book counted as known after 3 s.

**Fix.** Only a sure relay vouches for its list. See [the quorum](../quorum.md).

**Test.** `Quorum.IsNotMadeByRelaysThatHaveRestarted`.
