# Shortened steps after lost commands sped a base up, or drew its stop out

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes, and the property test.

**How it showed.** After one lost command of a rise, a stop began at 0.16 m/s from 0.15. With every second command lost,
zero came after 380 ms.

**Cause.** Each lost command allowed three more quarters to be left out, counted from a speed that the base never had.

**Fix.** Only the loss that ends a lease allows any, and the step at least undoes what the lost command added. The
property test also found that the log's candidates lacked a step that was shortened in place of zero.

**Test.** `TimeoutBaseTest.AStepAfterALostCommandAtLeastUndoesIt`,
`MotorLoopTest.AStopEndsInTimeThoughEverySecondCommandIsLost`,
`BeatTest.ThePowerMayFailAfterAStepThatWasShortenedInPlaceOfZero`.

**Cost.** After a lost command of a brake, the next waits for a whole step. A base with a short timeout has by then
begun to brake by itself.
