# A site's critical alert listed other sites' causes

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** An alert for a halted robot also named another site's dead server.

**Cause.** The summary asked for the findings of every site and watcher.

**Fix.** It asks for those of the alert's site and watcher, and names the site. The other rules group by site too.

**Test.** The last case of `tests/ops/alerts_test.yml`.
