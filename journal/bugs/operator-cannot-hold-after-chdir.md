# Python's `Operator` lost its key when the program changed directory

Area: orders. Status: fixed.

**Found by** a model testing the library as a user.

**How it showed.** `hold()` raised `ValueError`.

**Cause.** Each call read the key by its relative path.

**Fix.** The path is made absolute at once.

**Test.** `test_python_gives_the_same_orders`.
