# A clock that was put right in an outage hid that outage

Area: logs. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** A repeater changed its word in an outage, and its clock then stepped back 5 s. The word lifted a
later hold: 6.7 m.

**Cause.** A repeat dates the word by their stamps, unless their arrivals show a step. A word that is sent again arrives
just before the repeat.

**Fix.** A step since the word before it, or since the publisher's birth, counts too.

**Test.** `RulesTest.NoStepBackInAnOutageMakesAWordThatWasSentAgainYounger`.

**Cost.** After a step back, a word that was lost undoes nobody else's.
