# Frozen parts of a JPEG

Area: cameras. Status: current.

A picture that freezes before it is encoded shares no bytes with the one before: live rows move every later bit, and a clock changes
optimised tables. So the robot decodes the coefficients, and keeps a digest of each of up to 32 by 4 parts, for brightness and for colour.

But rounding takes most noise away, so parts of a sound, still scene rightly repeat. A part therefore counts by its *detail*: the sum
of one over the rounding step, for each AC coefficient that is not zero. Noise of one level changes about that many coefficients. No part counts for more
than its share of an eighth of the picture, so a logo passes.

Four drawn scenes of 640x480 stood still under Gaussian noise of 0.3 to 4 levels, at quality 50 and 80. Two were boxes on a gradient, bright and dim, and two were textures.
That makes 40 settings, with 40 frames each. No physical camera was tried.

| rule | sound frames | settings in which a frozen quarter is always refused | a stuck picture under a clock, with its own tables |
| --- | --- | --- | --- |
| samples of coded bits, as before | the trace of bytes refuses some below a noise of 2 | 0 | up to 27 of 40 frames pass |
| a detail of 48, in any parts | far more are refused: at quality 80 and noise 0.6, 4 of 40 pass in place of 34 | 28 | none passes |
| 96, in one rectangle | as before | 22 | none |
| 48, in one rectangle | as before | 28 | none |
| **24, in one rectangle** | one more of 3,200 is refused | 32 | none |

Parts that repeat by chance are scattered, which is why the rectangle works. The eight settings that are missed are all of the dim boxes, whose lowest quarter is all but flat.

On a busy AMD EPYC virtual machine, the filter takes 0.8 ms for a frame of 55 kB once it remembers 1,024, in place of 0.4. For one of 260 kB it takes 2.7 ms, in place of 0.5.

The trace of 64 bytes stays, since it finds an old patch of a buffer that is smaller than a part.
