# The first node's heading and deviation were passed over

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** A pick ran 1.57 rad off, and another 0.45 m from a node that allowed 0.02.

**Cause.** The wide test for accepting an order also counted its first node as reached.

**Fix.** The order is still accepted widely, since a robot brakes past a tight node. The robot then drives to the node as to any
other.

**Test.** `VehicleTest.TheFirstNodeIsReachedAsAnyOther`.
