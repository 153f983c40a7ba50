# With default discovery, the bridge drove another computer's base

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A remote Cyclone node that called the bridge's port was driven for 16 m.

**Cause.** Cyclone binds its ports on every address, and only multicast was filtered.

**Fix.** Unless discovery is `subnet`, each of its sockets gets a kernel filter that passes only this computer's
packets. Cyclone has no setting for that, so the program defines the C library's `socket`, and refuses to start
if that is never called.

**Test.** `RemoteBridgeTest.ABaseOnAnotherComputerIsNotDrivenThoughItCalls`.

**Cost.** Remote peers in `CYCLONEDDS_URI` now need `discovery = "subnet"`.
