# A slow serial line hid stale commands

Area: bases. Status: fixed.

**Found by** a model comparing Leash with public reports about serial adapters.

**How it showed.** The default format needs more than twice 9,600 baud at 50 Hz. Behind a stand-in for a USB adapter, commands came
308 to 324 ms after their `accept_by`. After a local stop the wheels rose from 0.21 to 0.36 m/s, and rested in 387 to 434 ms.

**Cause.** `TIOCOUTQ` counts only bytes that have yet to reach the adapter, whose own buffer holds 256.

**Fix.** `descriptor_base` reads the port's rate, and refuses a format whose line takes over 12 ms. On a line that keeps up, no
backlog forms. A limit of 20 ms would end the backlog too, but the promises assume 12.

**Test.** `test_a_serial_line_that_is_too_slow_for_its_format_is_refused`.

**Cost.** A USB device that ignores its baud rate must still be set to one that would do.
