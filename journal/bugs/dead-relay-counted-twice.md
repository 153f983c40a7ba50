# One dead relay was counted twice

Area: status. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** "2 of 3 relays are down", of two relays whose `http` differed from their `address`.

**Cause.** Relays knew only each other's UDP addresses.

**Fix.** Greetings carry `http` where it differs. Status names a silent address by that, and finds running relays by it too.

**Test.** `test_a_relay_is_found_at_its_own_http_port_and_is_counted_once_when_dead`.
