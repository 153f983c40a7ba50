# Restarted relays forgot a silent robot

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** After a rolling restart, `--wait` exited with 0, though a robot had frozen 10 s before.

**Cause.** The robots that a relay had heard were only in its memory.

**Fix.** At a site that gives orders, a relay saves their names, boots and sign-offs with its orders.

**Test.** `RollCall.NamesARobotThatFellSilentBeforeTheRelaysRestarted`.

**Cost.** The file is written up to once a second while robots come and go. A robot that was switched off while the relays were
down is named for ten minutes after their start.
