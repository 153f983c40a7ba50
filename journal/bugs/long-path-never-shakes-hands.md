# No hold crossed a round trip of 1.1 s

Area: networks. Status: fixed.

**Found by** a model stressing the network.

**How it showed.** The command exited with 5, and sometimes blamed its key.

**Cause.** A handshake waited at most 1 s for each reply, and the command as long for a report.

**Fix.** A reply that comes for an attempt which was given up raises the wait to 2.5 s. The command allows for the time that its
handshake took.

**Test.** `test_a_hold_crosses_a_round_trip_of_over_a_second`.
