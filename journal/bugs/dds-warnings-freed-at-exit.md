# DDS could warn through a freed object at exit

Area: orders. Status: fixed.

**Found by** a model reading the code for objects that threads outlive. It was never seen to happen.

**Cause.** Cyclone's messages went through a static `Warnings`, which `exit` destroys while DDS's threads may still run.

**Fix.** It is never destroyed.

**Test.** None: the bridge closes DDS before `main` returns, so only an `exit` from elsewhere could reach it.

**Cost.** None.
