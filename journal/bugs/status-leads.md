# Small false answers of status

Area: status. Status: fixed.

**Found by** models attacking status.

**How it showed.** `servers_cold` was a fault for a moment whenever servers connected to their model again. A given
relay that had never answered was counted under its address and its name. A 700 ms model was blamed on a 135 ms camera.
`--check` did not show `stop_within_m`.

**Cause.** Cold servers counted at once. Addresses were compared as text. A robot's own delays were named without a look
at the model's.

**Fix.** Cold counts after 2 s, or when no server is well. A silent address takes the name that other relays know there.
A robot is not blamed where the model takes nine tenths of the time, and otherwise both are given.

**Test.** `Verdict.ServersThatAreColdForAMomentAreNoFaultWhileOthersServe`,
`Poller.AGivenRelayThatNeverAnsweredIsCountedOnceUnderItsName` and
`Cluster.AModelThatIsTooSlowForAnyRobotIsNotBlamedOnACamera`.

**Cost.** Cold servers show 2 s later.
