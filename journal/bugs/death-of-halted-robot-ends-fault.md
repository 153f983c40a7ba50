# A fault became a warning when a halted robot died

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Two robots of five halted, which was a fault. One of them died, and the fault and its alert ended.

**Cause.** Each cause was held to the quarter by itself, for robots and for servers.

**Fix.** The level comes from all that are out of work, and causes only explain it. A robot that stood in trouble is also kept
when its relay goes out of sight. See [one verdict](../one-verdict.md).

**Test.** `OneVerdict.RobotsThatAreOutOfWorkAreSummedOverTheirCauses`, `OneVerdict.SoAreServers` and
`AddedFailures.NeverLowerTheLevel`.
