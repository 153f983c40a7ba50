# One late read in a stop left a descriptor's controller moving after 300 ms

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes. 0.3.0 has it too.

**How it showed.** A controller with a timeout of 50 ms polled its pipe at 150 Hz, and skipped 22 ms of reads in a stop from 1 m/s. In
42 of 75 stops the robot then fell silent, and rest came after 294 to 308 ms, not 241. At 100 ms and 0.72 m/s it came after 281, not 167.

**Cause.** The step after a late command waits until 19.1 ms into its tick. A timeout of 50 ms may have passed by then, so the robot
falls silent. With a longer one, `descriptor_base` has hidden its usual wait from the loop, so the later steps are late too. The
last command that arrived was late by that wait, which is [time that P3 lacks](lost-command-spends-time-p3-lacks.md).

**First try.** Sending that step sooner by the usual wait was built, and run at 50 ms. Of 40 stops, 17 ended early in place of 19, and
rest still came at 307 ms. With a reader at 500 Hz, 30 stops had a pair 2 ms too soon, in place of 6. It was undone.

**Fix.** [The top speed leaves 20 ms to spare](../timeout-bases.md). The timeout may still end such a stop, but in time.

**Test.** `test_a_controller_that_polls_a_pipe_and_once_skips_22_ms_of_reads` in `tests/real/timeouts`.
