# One rejected robot's fallback took a capped site's only slot

Area: sites. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** Both versions rejected the task of one robot. Its site, with `--max-slots 1`, traded its slot for one of that robot's fallback. The sound robots then stood for good. Beside a robot whose camera was too slow, a site traded without end, and stayed a slot over its cap.

**Cause.** The fix of [idle fallbacks](shared-fallback-is-never-borrowed.md) made a fallback count as a pin. A server that only rejects is never timed, so the site held nothing of worth, and no pin seemed worse off than the site.

**Fix.** The pin whose turn it is always offers a trade. A fallback that has been timed, or has answered its robot wrongly, gets only slots that take no trade.

Trying that fallback again each 30 s left the sound robot 72 to 84% of its metres. It now has all of them.

**Test.** `Loans.ButOneThatItsFallbackRejectsTooLeavesACappedSiteItsSlot`, whose sound robot drove 1.6 m in 120 s.
