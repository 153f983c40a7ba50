# A plain command from another computer sometimes lifted nothing

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** 15 of 594 with true clocks, and one in six with a clock 30 s behind.

**Cause.** It wrote when it knew only some of the bridge's readers, so its word came as a history. That had no date, or
only its stamp.

**Fix.** [A node's first words](remote-order-latched-at-start-ignored.md) keep their stamps, and any word that is known
to follow the meeting is no older than that. One that comes before even that, from a clock that is behind, still has to
be given again.

**Test.** `DatingTest.ACommandIsNoOlderThanItsMeetingWithTheBridgeWhateverItsClockSays`.

**Cost.** None.
