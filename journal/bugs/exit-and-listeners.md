# exit() lost task ends, and hung if a listener called it

Area: library. Status: fixed.

**Found by** a model reviewing these fixes.

**How it showed.** 3 of 20 ends were heard after `exit()`. With a global Robot, `exit()` from `on_task_end` waited for
itself.

**Cause.** The exit handler waited only for the brake. The destructor waited for listeners even on their own thread.

**Fix.** The handler waits for callbacks too, while each takes under 3 s. Under its own callback a Robot brakes and
ends its log, but is not freed.

**Test.** `ShutdownDeathTest.*`.

**Cost.** None.
