# A robot that often parked never got a turn

Area: orders. Status: fixed.

**Found by** a model testing the relay.

**Showed.** On a short pool, a robot that was parked for 1.5 s in every 8 got almost no turns.

**Cause.** Each park began its wait anew, so it never fell due.

**Fix.** It keeps the time that it had waited in line, and gains none while it is parked.

**Test.** `Blame.ARobotThatOftenParksKeepsItsPlaceInLine`.

**Cost.** None.
