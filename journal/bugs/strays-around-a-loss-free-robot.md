# Two stray positions around a loss freed a stuck robot

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A robot stood in a held area with a stuck position. After a stray position, 1.3 s with none and another stray, it drove 0.56 m.

**Cause.** The second for which the position must stay away ran on while there was no position.

**Fix.** A lost position starts that second anew.

**Test.** `Whereabouts.NorDoTwoStraysAroundALoss`.
