# A window over a lost stretch passed as sound

Area: networks. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** With a segment cut short or emptied, `log at`, `show --from` and `export --from` for the lost time
gave nothing, and exited with 0.

**Cause.** Only the next segment's opening shows such a loss, and a window stopped before it.

**Fix.** A window reads on to the next readable opening. `log at` looks for flaws in all that should hold its time, in
every boot. A reading that stops short of a boot's end lists no candidates.

**Test.** `Afternoon.AWindowNamesTheLossOfASegmentsEnd` and `LogAt.ABootThatWasWipedIsNotTakenForRest`.

**Cost.** One more segment is read.
