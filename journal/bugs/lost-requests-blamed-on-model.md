# Lost requests were blamed on the model, and stranded the fleet

Area: blame. Status: fixed.

**Found by** a model testing slow and lossy paths.

**How it showed.** The path to the servers lost full packets. Status said that they answered wrongly, as it did behind a
thin line (thin-line-blamed-on-servers). The fleet drove 0 m in 30 s beside a sound standby
(lost-requests-strand-fleet).

**Cause.** A lost call was filed as a wrong answer. Robots never compared two relays that heard the same servers.

**Fix.** A server whose calls are lost or held up is `late`, and a thin line is named before that. A relay whose
requests have reached no server for 2 s no longer tells robots that it has the same servers as its standby. Doing so for
any path that makes calls late was tried first: a fleet that fills each relay's path then moved back and forth.

**Test.** `Paths.LostRequestsAreNoFaultOfTheModel`, `Paths.RobotsLeaveARelayWhoseRequestsAreLostAndStayAway` and
`Pooled.CallsThatThePathLosesAreLateAndAThinLineGoesBeforeThem`.
