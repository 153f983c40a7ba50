# A long `orderId` gave all its tasks one name

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** A repeated `finish_task` ended the next pick.

**Cause.** Names were cut at 128 bytes.

**Fix.** A name that is cut ends in a hash of the whole.

**Test.** `VehicleTest.TheTasksOfLongIdsHaveDifferentNames`.
