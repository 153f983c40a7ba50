# In a batch, `done` was lost, and robots drove through their goals

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A policy behind `leash.serve` gave `done` only at the goal, as an array of one
number. Four robots of four drove over 1 m past their goals, with no warning.

**Cause.** The other rows had a plain `False`, and the server could read only a list whose elements
were all alike. It took a `done` that it could not read for none.

**Fix.** Each element of such a list is read alone, as its row's. A `done` that is there and cannot
be read, or is NaN, fails its row. `output.ignore_done` is for a model whose `done` means something
else.

**Test.** `Output.ReadsEachRowsDoneAsItWouldAlone`,
`test_rows_that_have_arrived_share_a_batch_with_others`.
