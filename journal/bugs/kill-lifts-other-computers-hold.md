# A kill could lift another computer's hold

Area: orders. Status: fixed.

**How it showed.** By reading, and then in tests. There were two ways.

- The note of who has been heard was saved with a list of restraints that had been made earlier, or had failed. After a kill between the two saves,
  the hold was in no file, and its latched copy counted as heard already.
- A publisher said true, false and true, and the false was lost. The hold kept the number of the first true. After a kill, the false came from the
  publisher's history, and lifted the hold until the last true came too.

**Fix.** A save takes the note first, and writes it last, only if all else was written. A repeat that follows a missing word is saved with its own
number: at once for a hold or a stop, and within 5 s for a limit, which may change many times a second.

**Test.** `ANoteIsNeverSavedBeforeTheRestraintsThatItTellsOf` and `AFalseThatWasLostUndoesNoLaterTrueAfterAKill`.
