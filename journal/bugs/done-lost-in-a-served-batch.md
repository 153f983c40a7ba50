# `leash.serve` lost a row's `done`

Area: models. Status: fixed.

Where `infer` takes one row, `leash.serve` joins the rows of a batch. It took the outputs' names from the first row, so a model that gave `done` only on
arrival was not heard in any other. And a list that mixed Python's `False` with NumPy's `True` was of no one type, so the server passed over it.

The names now come from all rows, a missing `done` is false, and scalars become Python's own.
