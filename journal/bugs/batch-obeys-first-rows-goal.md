# A frame with no goal proved that a model follows each row's goal

Area: batches. Status: fixed.

**Found by** a model testing the fixes to batches.

**How it showed.** A model read each row's mask, but only the first row's goal image. Beside one
robot with no goal, three or four of eight turned toward another's goal.

**Cause.** The server's probe compared a goal with none. The answers differed by the mask alone, and
the images counted as followed.

**Fix.** The images are proved only on two real goals. The mask then needs a proof of its own. So a
fleet with a single goal image shares no batch with robots that have none.

**Test.** `Batches.MixNoGoalsOnTheEvidenceOfAFrameThatHasNone`.
