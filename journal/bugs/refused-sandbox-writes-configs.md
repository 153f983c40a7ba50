# A sandbox that was refused still wrote its configs

Area: lab. Status: fixed.

**Found by** a model reading the code.

**How it showed.** A run with a bad `--set`, or a port that was taken, replaced an earlier run's configs.

**Cause.** It checked its configs by reading them back from the disk.

**Fix.** It checks the drafts, and the port, before it writes any.

**Test.** `test_a_run_that_is_refused_writes_no_config`.
