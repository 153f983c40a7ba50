# A broker's silent first address hid its second

Area: orders. Status: fixed.

**Found by** a model that compared Leash with the standards.

**How it showed.** The robot was offline for 290 s (also `broker-name-dead-first-address`).

**Cause.** libmosquitto waits out each address, and its keep-alive then closes the good connection.

**Fix.** For a name with several addresses, the robot gives each 2 s to take a dial, and hands the library the one that did. TLS
still asks for the name.

**Test.** `test_a_silent_address_hides_no_other_and_the_broker_is_asked_for_by_name`.

**Cost.** The broker of such a name sees one empty connection before each real one.
