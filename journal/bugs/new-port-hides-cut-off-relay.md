# A relay whose port was blocked passed for well

Area: networks. Status: fixed.

**Found by** an existing test, once nodes tried [new source ports](../hostile-middles.md).

**Cause.** The relay reached its peers from a new port, so they heard it. No robot or server could.

**Fix.** A relay dials only from the port on which it listens, so its peers' word is evidence about that port.

**Test.** `test_a_relay_that_is_cut_off_from_everyone_is_called_that`.

**Cost.** As in 0.4.0, a relay's own dials can stay behind a stale translation.
