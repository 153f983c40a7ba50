# A site that went from two relays to one confirmed no more orders

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. The second relay was removed as the manual said. A day later, orders still exited
with 5.

**Cause.** A relay was forgotten after a day, but only while another was heard, and each restart began that day anew.

**Fix.** The timer is gone. The config key `retired` names such a relay, and the command and status say so. See [the quorum](../quorum.md).

**Test.** `Quorum.ShrinksOnlyByTheOperatorsWord`.
