# Frames waited in vain for a camera that delivers late

Area: cameras. Status: fixed.

**Found by** a model testing the clients and connectors. With two cameras that deliver after 5 and 75 ms, a robot drove
0.28 m, against 11.45 with both slow.

**Cause.** The wait for a closer pair went by capture times alone.

**Fix.** A frame waits only if its oldest image would then be younger as it leaves.

**Test.** `Cameras.NoFrameWaitsInVainForOneThatDeliversLate`.

**Cost.** None.
