# A model that read one prompt for a whole batch was proved

Area: batches. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** Two tasks meant the same until a fork. There, up to 4 robots of 8 took the other
task's branch.

**Cause.** An instruction counted as tested once it had been in a trial, though no answer depended
on it.

**Fix.** The server asks for one real frame under two real instructions, until the answers differ.
That pair must then pass in a batch. Until it has, a batch and its known row hold one task. Goal
images are treated likewise.

**Test.** `Batches.HoldOnlyOneTaskUntilTheAnswersHaveFollowedTheTask`.

**What remains.** Pictures, states, seeds and limits differ in any batch, so rows cannot be kept
apart by them. A model that shares one of those is caught only once it matters to a frame in a
trial.

**`--check`** passed this model too. It now puts three made-up instructions to the same probe, and says "not known" if none changes an
answer: `Batches.TheCheckTestsEachRowsInstructionOrSaysThatItCannot`.
