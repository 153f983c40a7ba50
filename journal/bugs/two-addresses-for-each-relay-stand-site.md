# A site stood when a DNS name had two addresses for each relay

Area: orders. Status: open.

**Found by** a model reading recent fixes.

**How it showed.** Both relays ran, and waited for the two addresses that their server could not reach. The robot stood.

**Cause.** Each address of one family under a server's name counts as a relay, so that [a forgotten one](restore-from-before-third-relay-steers.md) is awaited.

**Fix.** None. A silent address may be a forgotten relay's, with a hold. A relay's [interfaces](../paths/own-interfaces.patch) explain only its own
addresses, and none that a router has. Status names the extra addresses, and `retired` excuses them.

**Test.** `tests/known-bugs/orders/two-addresses-for-each-relay-stand-site.py`.
