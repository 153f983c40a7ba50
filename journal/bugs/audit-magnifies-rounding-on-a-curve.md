# The audit called a right command misattributed, on a tight and slowed curve

Area: lab. Status: fixed.

**Found by** the outside check's mixed fleet 46094, where the audit reported a broken P5 and the outside judge none. Search seeds 41000064 and 41000540
showed it too, so about one seed in 350.

**Cause.** A rising turn may head for less than the plan asks, to keep to the plan's curve. The audit worked that bound out as the turn rate times
the share of the forward speed that was reached. It had cut a slowed speed of 100,000 µm/s to 99,999. With a turn five times as large, that one unit
became 5.1 µrad/s, and the audit allows 5.

**Fix.** Each ratio allows two units of rounding in its divisor. `Logged.ASlowedStepsRoundingDoesNotBendItsCurve` has the case, and refuses a turn that is 16 µrad/s less.
