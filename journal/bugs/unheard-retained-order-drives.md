# Behind a bridge, a retained order that the robot never heard was driven

Area: orders. Status: fixed.

**Found by** a model that mended the handling of old messages.

**How it showed.** The robot drove 3 m on an order that had been cancelled while it was off.

**Cause.** In MQTT 3.1.1, a broker clears the retain flag on what it passes to a client that has already subscribed.

**Fix.** The robot speaks MQTT 5 where the broker does, and asks for the flag as it was published. A flagged message must be dated
within 5 s of the robot's clock.

A message with no flag is [another bug](unflagged-old-order-drives.md).

**Test.** `test_a_retained_order_that_comes_late_is_not_driven`, `test_a_broker_with_no_mqtt_5_serves_too`.
