# The C++ example got a lasting base fault from a pause

Area: bases. Status: fixed.

**Found by** a model testing the C++ and Python library.

**Showed.** After a pause of one second at 0.8 m/s, 13 of 32 robots halted for a base that ran too fast.

**Cause.** The pretend wheels reported the last command's speed after it had lapsed.

**Fix.** They brake by their watchdog, as the Python ones do. The check is unchanged, since to discount such a reading
would hide a real overrun.

**Test.** `ExampleWheels.ShowRestOnceTheirWatchdogHasBraked`.

**Cost.** None.
