# A capped site kept an untimed slot of a pin, and its robot stood

Area: sites. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A robot drove on its fallback. Its pin's server joined, and rejected frames for 3 s. On 7 sites of 8 the robot then stood for good.

**Cause.** Only timed servers' slots counted as a pin's turn, so that turn never ended.

**Fix.** Untimed slots count too.

**Test.** `Loans.NorDoesAPinThatWasNeverTimedKeepTheSlotFromAFallback`.
