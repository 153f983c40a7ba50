# A slow spare got the only useful server left out

Area: blame. Status: fixed.

**Found by** a model testing the new rules of blame.

**Showed.** One server carried six robots at 0.62 m/s, though a quarter of its calls failed. When a one-slot server of
440 ms joined, they made 0.01.

**Cause.** The [rule for erratic servers](half-wrong-server-keeps-its-work.md) took away all of a server's work if its
version had any other. It never asked whether that other could do the work.

**Fix.** An erratic server stays in the pool, in a tier apart. Each robot books such a tier last, behind those on which it
would be at least four fifths as fast. So it gets just the work that the rest cannot do.

That is safe for any server, so each is now held against the whole pool, and not only its version. A robot whose pin is
erratic uses its fallback on the same terms. Simulated metres, in the mean of four seeds:

| | the sound servers alone | the erratic one alone | both, before | both, now |
| --- | --- | --- | --- | --- |
| 16 slots that fail a quarter, and one of 440 ms | 0 | 168 | 9 | 169 |
| the same, and one of 200 ms | 25 | 168 | 29 | 164 |
| an ample pool, and a quick server that fails half | 118 | 75 | 118 | 118 |
| the same, of another version | 118 | 75 | 106 | 119 |
| the same, as the robots' pin | 120 | 41 | 66 | 120 |
| a short pool, and a quick server that fails half | 154 | 127 | 154 | 148 |
| the same, at expiry 1,500 | 1,266 | 657 | 1,269 | 1,346 |

With one threshold, a busy server that failed a quarter of its calls changed tiers every few seconds, and the second row
gave 119. While it has work, it must now fall to half of the threshold.

**Tests.** `ErraticServer.*`, `Blame.ARobotLeavesAPinThatFailsHalfOfItsCallsUntilItIsMended`.

**Cost.** 4% on the short pool above.
