# Robots whose pin failed stood beside an idle fallback

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**Cause.** A robot moves only to a version that has been timed. A shared server is timed only on a borrowed slot, and the site pleaded only for the versions that its robots were on.

**Fix.** A robot that its pin cannot serve pleads for its fallback too.

**Test.** `Loans.ARobotWhosePinFailsGetsASlotOfItsFallback`.
