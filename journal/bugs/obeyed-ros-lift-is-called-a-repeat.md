# The bridge warned that a lift which it had obeyed was a repeat

Area: orders. Status: fixed.

**Found by** a model checking a record against the promises.

**How it showed.** Under an operator's hold, a node lifted its own hold. The bridge obeyed, but warned of a repeat, and named a release that did not exist.

**Cause.** Any stricter restraint counted as the message's failure, whoever owned it.

**Fix.** Only restraints that came from that topic count.

**Test.** `test_a_nodes_own_lift_under_an_operators_hold_is_called_no_repeat`.
