# A pause was lost while the robot was away from its broker

Area: orders. Status: partly fixed.

**Found by** a model reading the code.

**How it showed.** A driving robot's connection broke, a pause was sent, and the robot came back and drove on.

**Cause.** The robot subscribed at QoS 0, with a clean session, so no fleet manager or broker could have kept the pause.

**Fix.** It subscribes at QoS 1, and its session lasts a day. Pauses and cancellations that waited act. Orders and `stopPause` do not.

**What is left.** A broker may drop what is published at QoS 0. The robot then receives the same bytes as if nothing had been sent, so it
could only stand after every reconnection, until the fleet manager spoke. Even that would miss a pause that is lost before the broker.
The standard has a robot drive on to the end of its base, and a fleet manager that follows it would never send that word.

**A silent broker.** For the same reason, noticing the loss changes no motion. It only ends the connection, and with that TCP's own
retries. A keep-alive of 5 s was tried, with one run each. A pause that was sent at QoS 0 during a cut of 12 s was then lost.
With the 15 s that stay, it arrived.

**Test.** `test_a_pause_waits_at_the_broker_for_a_robot_that_is_cut_off`. `vda/broker-drops-pause-at-qos-0` shows what is left.

**Cost.** A robot that was paused and let go while it was away comes back paused, with an error that asks for a new `stopPause`.

Checked by a model that did not write it. The proof covers only a pause at QoS 0 that the broker drops. A full queue, or a raised `max_order_age_s`, loses one at QoS 1 too.
A robot could stand after each reconnection, so driving on is a choice.
