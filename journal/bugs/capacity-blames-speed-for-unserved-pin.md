# A pin that no server had was blamed on speed

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** The answer advised a faster model or camera for robots whose version no server had.

**Cause.** Every share near zero was taken for lateness.

**Fix.** The answer names each such version, and then blames no speed. Nor does it beside an order, which it remarks on.

**Test.** `Capacity.NamesAPinThatNoServerHasAndBlamesNoSpeed`.
