# A robot with a very slow localiser is held as it turns back

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** With a position each 2.2 m, a robot that drove to and fro 4 m from a held area was held for a quarter of the time.

**Cause.** A place at which the position stayed through over 2 m counts as frozen, so a return to it passes for [the end of a stray](far-stray-wipes-stuck-count.md).

**Fix.** None. Any bound has this edge, and with none a stray let a robot drive metres into a held area.

**Test.** `tests/known-bugs/orders/slower-localisers-return-is-held.py`, which is expected to fail.
