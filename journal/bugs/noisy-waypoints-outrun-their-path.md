# A steered robot drove a slow, noisy path at nearly three times its pace

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A path of 0.05 m/s with 1 cm of noise drove a steered robot at 0.14 m/s.

**Cause.** The pace was the length of each single leg, which noise in any direction adds to.

**Fix.** The pace is taken over as long as the path needs to get further than its own roughness, up
to 1.2 s. A smooth path keeps its single legs. So does a path of under seven waypoints, in which a
stop would pass for noise.

**Test.** `Waypoints.NoiseAddsNothingToASlowPathsPace`.
