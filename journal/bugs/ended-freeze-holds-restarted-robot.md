# A freeze that had ended holds a robot that was killed

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** A position froze for 2.15 m at a dock, and then followed. The robot was killed as it drove, started at that dock, and stayed held 2.3 m from an area.

**Cause.** [The end of a short freeze is saved only at rest](slip-recovery-counts-twice.md).

**Fix.** None. Saving each end at once made a robot with a slow localiser write every second. Left to try: save it after some metres with no freeze.

**Test.** `tests/known-bugs/orders/ended-freeze-holds-restarted-robot.py`, which is expected to fail.
