# A clean exit while the broker stalled read as a death

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The retained state was `CONNECTIONBROKEN`.

**Cause.** DISCONNECT waited for the goodbye's acknowledgement.

**Fix.** It follows the goodbye at once. The robot also asks for no echo of the goodbye: with one, Mosquitto's second write to the
closed connection failed, and it sent the will after all.

**Test.** `test_an_exit_while_the_broker_stalls_is_no_death`.
