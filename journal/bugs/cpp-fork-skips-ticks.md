# fork() costs a C++ robot its ticks (open)

**Found by** a model testing the clients and connectors.

**How it showed.** With 2 GB of heap, each `fork()` cost four to six ticks and a stop.

**Cause.** A fork write-protects every private page, and the base's first store in `send()` waits until it has ended.

**Fix.** None. Leash's own pages are left out of forks, but the base lies among the program's, where the child needs its
neighbours, and `send()` may write anywhere. `posix_spawn()` costs nothing, and the manual says so.

**Test.** `tests/known-bugs/library/cpp-fork-skips-ticks.py`, which is expected to fail.
