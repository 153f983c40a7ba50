# A model whose name's first address was silent was never reached

Area: models. Status: fixed.

**Found by** a model trying public bug reports. The server never joined.

**Cause.** The first address used up all of `timeout_s`, on each try.

**Fix.** Each address gets 250 ms in turn, then twice as long, and so on. The one that worked is tried first next time.

**Test.** `Connection.ASilentAddressDoesNotHideTheNext`.

**Cost.** None.
