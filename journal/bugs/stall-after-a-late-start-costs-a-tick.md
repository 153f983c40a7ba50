# A short stall cost a tick when a plan started soon after a freeze

Area: bases. Status: fixed.

**Found by** the outside check's stalled fleet 7074, on a base that only knows a timeout.

**Showed.** After a freeze of 38.5 ms, four steps of the brake ran 17.7 ms late. A new plan started as late, and a stall of 11.8 ms then cost that tick, against P4.

**Cause.** A late or void command took away all of the stop's quarters, so no shorter step could win the time back.

**Fix.** Only the very next step must be whole, since only that one has a command to undo. Later steps are shortened as after any stall. That costs P3 nothing: the speeds
lie on the same line in time.

**Test.** `TimeoutBaseTest.ABrakeThatALateOrVoidWriteDelayedCatchesUpFromItsSecondStep` and `Sim.FreezesAsPlansStartOnATimeoutBaseCostNoLaterTickAndDrawNoStopOut`.

**Cost.** None.
