# A format with few decimals sent speeds over the limit

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** With `{linear_m_s:.1f}` and a limit of 0.16 m/s, the base was told 0.2, in steps of 0.1.

**Cause.** The format rounded to the nearest, after the guard.

**Fix.** The format is probed for its last digit. One that lacks a speed, or has under three decimals, is refused.
Speeds are rounded toward zero.

**Test.** `Descriptor.AFormatMustGiveBothSpeedsFinelyAndNeverRoundsThemUp`.
