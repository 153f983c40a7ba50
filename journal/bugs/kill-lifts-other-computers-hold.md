# A kill could lift another computer's hold or limit

Area: orders. Status: fixed.

**How it showed.** By reading, and then in tests. There were two ways.

- The note of who has been heard was saved with a list of restraints that had been made earlier, or had failed. After a kill between the two saves,
  the hold was in no file, and its latched copy counted as heard already.
- A publisher said true, false and true, and the false was lost. The hold kept the number of the first true. After a kill, the false came from the
  publisher's history, and lifted the hold until the last true came too.

**Fix.** A save takes the note first, and writes it last, only if all else was written. A repeat that follows a missing word is saved with its own
number, at once.

**Limits.** A limit may change many times a second, so at first its number was saved up to 5 s late. A kill in that time let an earlier, higher
limit or a lift undo the later word. No loss was needed: 0.2, 0.9 and 0.3 left 0.2 on the disk with the first number, and the replayed 0.9 counted.
Now each word that lowers a limit, or follows a missing word, must be covered by a saved number. Eight saves in a burst, and one more each 5 s,
hold the exact number. The others reserve 64 numbers ahead, and four times as many whenever those run out. After a kill, a reserved word can only
lower the limit. A clean exit, or 5 s with no save, gives the reservation back.

Two rules were passed over. A sync for each word has no bound. Trusting whatever comes live after the restart is unsound, since a radio may have held it back.
The cost is that after such a kill the robot keeps the lower limit until the reserved words have passed, or somebody names it.

**Test.** `ANoteIsNeverSavedBeforeTheRestraintsThatItTellsOf`, `AFalseThatWasLostUndoesNoLaterTrueAfterAKill`,
`NoKillLetsAnEarlierWordUndoALimitThatKeepsChanging` and `AReservedWordOnlyTightensALimitThroughAnyNumberOfRestarts`.
