# With a frozen position, a robot drove past the end of its base

Area: orders. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** Its localiser hung, and fresh frames repeated the last position. The base ended at 2 m, and the robot was still
driving at 9.9 m, with no error.

**Cause.** The route judged only the position, and never compared that with the commands.

**Fix.** The order is stuck once the position has stayed the same through 2 m of commands, or the detour if that is less. Calling
the position unknown would strand a robot whose wheels were only blocked, since it could never move to show otherwise. A hung
localiser whose output still jitters is not caught.

**Test.** `VehicleTest.APositionThatIsFrozenEndsTheOrder`.
