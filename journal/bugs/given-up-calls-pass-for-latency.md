# The time at which calls were given up passed for the model's

Area: status. Status: fixed.

**Found by** a model reading the manual's caveats.

**Cause.** Status warned only of a `latency_ms` over 500, but calls are given up before that.

**Fix.** The relay says when a slow server's calls are being given up, and status passes that on as `cut_short`.

**Test.** `test_status_says_that_calls_which_are_given_up_show_no_whole_time`.
