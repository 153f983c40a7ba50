# A lift was said to be refused, but ended the hold

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** A hold was given and lifted at a relay that waited for its peer. The lift was said to be refused, the robot
later drove, and the history had neither.

**Cause.** The relay deleted the hold that it had put aside, and so refused the command's next request.

**Fix.** The lift is kept aside with its order. Both enter the book and the history once the relay has checked the key.

**Test.** `Quorum.KeepsTheLiftOfAHoldAsideWithThatHold`.
