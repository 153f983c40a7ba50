# A site that gains a relay beside a dead one, with its pool off, stands

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** Three relays started with no server, and one died. The others restarted to add a fourth. When a server started, all waited for the dead one.

**Cause.** Relays pass on only a count of the members that their certainty rests on. Two counts of three do not show that all four were heard.

**Fix.** None was tried. It takes names in place of the count. The count ends a worse bug, in which restored relays steered through a hold.

**Test.** `tests/known-bugs/orders/relay-added-beside-dead-one-stands.py`, which is expected to fail.
