# A robot whose address changed never heard its UDP keeper again

Area: bases. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** The halt stayed `keeper_unheard` until a restart.

**Cause.** A connected socket keeps its source address.

**Fix.** The socket is connected anew after each silent second.

**Test.** `test_a_udp_keeper_is_reached_from_a_new_address`.
