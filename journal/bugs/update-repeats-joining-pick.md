# An update made a robot do its last node's pick again

Area: orders. Status: fixed.

**Found by** models checking Leash against the standard.

**How it showed.** The joining node came with the same pick under a new id, and the robot picked twice. An old id on a new node
read `FINISHED` 19 m early.

**Cause.** Every unknown id on the joining node was taken for a new action, and no other id was compared with the order's.

**Fix.** Both updates are refused. Passing over all of the joining node's actions would silently lose those that some fleet
managers add there, so an action that differs from the node's others is still added.

**Test.** `VehicleTest.AnUpdateRepeatsNoActionAndNoActionsId`.
