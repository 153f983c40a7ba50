# Status misjudged model versions

Area: status. Status: fixed.

| trigger | what status said | the rule now |
| --- | --- | --- |
| One of two identical versions lost its server for 35 s. | `version_lags`: 5 tasks against 60. | The warning compares time in which a plan drove. |
| A shadow, with one relay still on 0.4.0 | A fault: a server without a ready model. | Any relay's word that a server is a shadow stands. |
| Three versions, and no pins | 0.6 m for a version to which the logs give 1.1. A robot kept two versions, and dropped counts that it had yet to report. | A robot keeps eight. |
| Chained tasks | No metres from a task's start until its first plan. | Metres always count, for the version that last drove. |
| A region | Neither table. | Both are summed over the sites. |

Tests: `tests/ops/versions_test.cpp`.
