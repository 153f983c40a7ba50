# Jitter put a brake's first command past the expiry

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** A lease's last command left 2 ms late, and the brake came 0.8 ms after the expiry. The outside judge
had lost its rule against that.

**Cause.** The tick waited until a whole step was allowed, however long that took.

**Fix.** It waits until the expiry at most, and takes a [shorter step](../short-steps.md). A last tick that leaves no
time for a stall and such a step brakes at once. The judge has its rule again.

**Test.** `BeatTest.SuchJitterNeverPutsTheBrakePastTheExpiry` and
`JitterNeitherCrowdsTwoCommandsNorPutsTheBrakePastTheExpiry`, both unchanged, and `ExpiryTest.*`.

**Cost.** That stop is up to 5 ms longer than the jitter alone would make it.
