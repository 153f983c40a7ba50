# Plans of no speed were blamed on a short pool

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A model told robots that took turns to stand. Status said only that the pool was too short.

**Cause.** The time for a metre grew without bound, and the limit for `long_waits` with it.

**Fix.** Robots whose last plans took them nowhere are left out of the pool's figures, so `long_waits` names the plans.

**Test.** `Cluster.PlansThatTellRobotsToStandAreNotBlamedOnAShortPool`.
