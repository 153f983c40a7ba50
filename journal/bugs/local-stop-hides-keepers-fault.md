# A pressed local stop hid a keeper's fault

Area: bases. Status: fixed.

**Found by** a model reading the code.

**How it showed.** The log had no word of a keeper that fell silent under a local stop.

**Cause.** A base gave one reason.

**Fix.** It also gives its keeper's.

**Test.** `test_the_log_has_a_keepers_silence_even_under_a_local_stop`.
