# The example firmware never loaded its timer's prescaler

Area: bases. Status: fixed.

**Found by** a model that read the code against the specifications.

**Showed.** By reading only: on a real STM32, the clock would run 84 times too fast for 51 s after a reset, and the
robot would halt.

**Cause.** The chip takes a prescaler at an update event. QEMU takes it at once.

**Fix.** The example forces an update.

**Test.** None can show it, since no real board was at hand. The keeper's suite still passes under QEMU.
