# With a newer libmosquitto, a hung TLS broker burnt a core

Area: orders. Status: fixed.

**Found by** a model that compared Leash with the standards.

**How it showed.** The MQTT thread took 98% of a core on 2.0.20.

**Cause.** The library wants to write throughout a handshake, so `poll` never slept.

**Fix.** Until the robot has subscribed, it polls only for reading.

**Test.** `test_a_hung_handshake_takes_no_processor_time`, whose preloaded stand-in always wants to write.
