# A model that was seen to mix up rows kept its batches, and passed `--check`

Area: batches. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model swapped two rows in one batch of five. The server warned, and then 7
robots of 8 turned on others' plans for 729 ticks. `--check` saw such batches, and exited with 0.

**Cause.** Two good replays acquitted a model. Only the same batch failing twice condemned it.

**Fix.** One mix-up condemns the load, if that frame then gets its own answer 16 times alone.
Neither a lost connection nor an error undoes that. A load must also pass 32 fully checked batches.
`--check` runs those too, and prints any failure that it excused. [Checked
batches](../checked-batches.md) has the cost.

**Test.** `Batches.OfAModelThatTradesTwoRowsNowAndThenNeverDriveWrongOrComeBack`,
`Batches.TheCheckForgivesNoMixUp`.
