# One pinned robot took a small pool from every other steering relay

Area: pacing. Status: fixed.

**Found by** a model testing relays and failover. One parked robot's pin stood half of a site of 609 robots for good.

**Cause.** A version with few slots gathered in one cell as soon as any robot was pinned to it, and was then lent by
pinned robots alone.

**Fix.** Every version is lent by the one rule of weight and use, and the rule for gathered ones is gone. A version that
is half of the pool or more does not gather.

**Test.** `Placement.OnePinDoesNotTakeThePoolFromTheOtherCell`.
