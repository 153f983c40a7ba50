# The batch proof ignored `done`, named values and scales

Area: batches. Status: fixed.

**Found by** a model testing servers and models. A model with right plans and reversed `done` ended 60 tasks in 25 s on
another robot's answer. By the code, a wrong turn also hid beside speeds in mm/s, which a test then confirmed.

**Cause.** Only the raw plan was compared, in one norm.

**Fix.** Plans are compared in SI units, as a whole and value by value. Each named value has its own scale, and whole
numbers must be equal. A real batch in which a value varies that no trial has seen vary, such as the first `done`, is
withheld, and that row is replayed alone.

**Test.** `Batches.MustKeepNamedValuesToTheirRows`, `EndNoTaskOnADoneThatNoTrialHasSeenVary` and
`HideNoWrongTurnBesideSpeedsInMillimetres`.

**Cost.** One batch when a value first varies. A model with a named value that varies with the call, such as its time,
may get no batches.
