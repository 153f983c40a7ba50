# A withdrawn version's plan started after set_model() had returned

Area: guard. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** A robot at rest heard a canary's answer in `on_answer`, and rolled back there with `set_model`. In 11
of 12 rollbacks the canary's plan started 5 to 19 ms after the call returned, and drove 0.97 m.

**Cause.** A pin changed only the gate, which the plan had passed. The call also only posted to the control thread.

**Fix.** The call counts the change where the tick thread senses it. Each schedule carries the count that it was made
under, and the guard starts no other. The pilot drops a waiting plan of a withdrawn version, and schedules any other
again.

**Test.** `BeatTest.NoPlanStartsOnceItsVersionIsWithdrawnThoughOneThatIsStillAllowedDoes`,
`GuardTest.NoScheduleStartsOnceThePinThatItPassedHasChanged`.

**Cost.** A change of pin can put a waiting plan off by a tick or two.
