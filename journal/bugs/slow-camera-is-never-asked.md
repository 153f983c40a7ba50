# A relay could keep asking for a frame that never came

Area: cameras. Status: fixed.

**Found by** a model testing the relay.

**Showed.** About one start in 80 of a robot with a camera of 5 frames a second stood for 2 to 10 s on an idle pool.

**Cause.** The relay guessed the camera's phase, and every 200 ms moved its request on by a period. A frame in the wrong
quarter of the period was always too early.

**Fix.** Once the moment that it asked for has passed, the request stands until a frame comes. The longest of 300 starts
took 0.3 s.

**Test.** `FramesTest.ARequestStandsUntilAFrameComes`.

**Cost.** None.
