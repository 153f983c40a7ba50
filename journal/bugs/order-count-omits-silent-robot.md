# An order's count left out a silent robot

Area: status. Status: fixed.

**Found by** a model using the live page in a browser.

**How it showed.** "2 of 2 robots obey", in green, while a third had never got the hold.

**Cause.** A remembered robot's last state says nothing of a later order.

**Fix.** A silent robot that an order selects, and that never said that it obeys, counts against it.

**Test.** `Held.ARobotThatFellSilentBeforeTheOrderIsNotKnownToObey`.
