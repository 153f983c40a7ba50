# A step that was slowed twice left its path

Area: guard. Status: fixed.

**Found by** the simulator's search.

**How it showed.** The audit said that a command did not follow from its answer. A timeout base turned at 1.076899 rad/s, where the plan asked for 1.076892.

**Cause.** The step was slowed to the base's top speed and rounded, and then slowed to a speed limit of 0.1 m/s. The second ratio came from the
rounded speed, which magnified the rounding elevenfold.

**Fix.** The plan's own step is slowed straight to the limit. That costs no metres.

**Test.** `TopSpeed.AStepThatASpeedLimitSlowsTooIsRoundedOnce`.
