# A model order stranded a site that lacked the version

Area: orders. Status: fixed.

**Found by** a model testing orders, and one testing keys.

**How it showed.** York's robots stood after an order that exited with 0 (also model-order-strands-other-site). A misspelt
fallback was taken too (misspelt-fallback-is-taken).

**Cause.** All sites' versions were one set, and the fallback was never checked.

**Fix.** Each site must hear a server of the order's last resort.

**Test.** `test_a_model_needs_a_server_at_each_site`.
