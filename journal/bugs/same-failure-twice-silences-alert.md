# A second failure silenced the alert for the first

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Two relays could not save orders, and no alert fired. Nor did one for a dead server, while a second died every
four minutes (`second-failure-silences-warning`).

**Cause.** The rule waited five minutes for one cause at exactly 1 and exactly `warning`. Two findings summed to 2, and a brief
fault began the wait again.

**Fix.** Each cause is given once. The rule reads the verdict, and fires while that is a warning or worse for over a fifth of the
time.

**Test.** `OneVerdict.ACauseThatIsFoundTwiceIsOneInTheMetrics`, and the case of brief faults in `tests/ops/alerts_test.yml`.
