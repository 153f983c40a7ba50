# A sandbox at its computer's own name listened on loopback

Area: lab. Status: fixed.

**Found by** a model following the manual.

**How it showed.** No robot reached it, and nothing said why.

**Cause.** Debian gives a computer's own name as 127.0.1.1.

**Fix.** `--address` and `--archive` refuse such a name, and ask for the IP address.

**Test.** `test_a_name_that_means_loopback_only_here_is_refused` in `tests/real/example/test_sandbox.py`.

**Cost.** None.
