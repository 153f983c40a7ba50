# A split site kept twice its cap

Area: sites. Status: fixed.

**Found by** a model testing regions.

**How it showed.** Two relays that did not hear each other kept 4 slots under a cap of 2.

**Cause.** Each relay summed the loans of those that it heard, and a server held each sum to the whole cap.

**Fix.** Each sum names its part of the site, by the first of its relays. A server adds the parts that it hears, for the
cap and the reserve.

**Test.** `Loans.RelaysThatDoNotHearEachOtherShareTheirSitesCap`.

**Cost.** Parts that overlap are counted twice, so such a site may stay under its cap.

Each part also claimed the whole of `--planned-slots`. The parts that want slots now have equal shares of it: `Loans.AndItsPlan`.
