# A site that had never heard its pool had no finding

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A relay's restart ended `line_cut` while the line stayed cut. A site that the pool's key left out was green too
(`site-left-out-of-pool-is-green`).

**Cause.** The line was judged only by servers that had once been heard.

**Fix.** A site that may borrow and hears no shared server has `line_cut` if other sites hear some. Otherwise it has
`pools_silent` while its robots take turns.

**Test.** `Pooled.ASiteThatNeverHeardThePoolIsCutOffUnlessItMayNotBorrow`.
