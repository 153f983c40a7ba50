# A call that died in silence put the archive 110 s behind

Area: logs. Status: fixed.

**Found by** a model reading the code.

**How it showed.** The robot waited a minute for a reply, and then paused as after any call.

**Cause.** The wait for one reply was as long as the whole promise.

**Fix.** It waits 15 s, and calls again at once. The wait doubles after each call that uses it up, to a minute, so a slow archive still gets
its records. After any first failure, the pause is halved.

**Test.** `test_a_running_robot_leaves_a_call_that_has_died_in_silence`.
