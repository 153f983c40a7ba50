# A canary server never reached the seventh site

Area: sites. Status: fixed.

**Found by** a model testing regions.

**How it showed.** A robot that was pinned to the new version drove 0 m, while that server idled.

**Cause.** A server links to more than six sites only if a site hears few servers. Relays counted those of every
version.

**Fix.** A relay tells each server how many of that server's version it hears.

**Test.** `Loans.ACanaryReachesEverySiteBesideALargePool`.

**Cost.** The first servers of each rollout link to up to 48 sites, and keep those links until they restart.
