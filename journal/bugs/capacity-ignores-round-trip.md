# `leash capacity` named one round trip, and answered for another

Area: lab. Status: fixed.

**Found by** a model that gave `--round-trip 100` with `scenarios/far/b-rtt-030.toml`. A pool saved by an earlier `--round-trip` has the same kind of fault.

**Showed.** The answer said 100 ms, a fresh share of 97%, and that 8 servers would do. At 100 ms the share is 78%, and 11 are needed.

**Cause.** The flag adds a `link` fault before the scenario's own, so that passing faults still strike. A lasting one then replaced the flag's delay throughout.

**Fix.** The command refuses the flag for such servers, as it does with `[[paths]]`.

**Test.** `Capacity.RefusesBadInputInWords`.

**Cost.** None.
