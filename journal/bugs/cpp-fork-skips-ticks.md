# fork() costs a C++ robot its ticks

Area: bases. Status: fixed for the library's bases, and an assumption for a program's own.

**Found by** a model testing the clients and connectors.

**How it showed.** With 2 GB of heap, each `fork()` cost four to six ticks and a stop.

**Cause.** A fork write-protects every private page, and the base's first store in `send()` waits until it has ended.

**Fix.** C++ has `keeper_base` and `descriptor_base`, whose pages forks leave alone. A base of the program's own lies among
its other pages, and `send()` may write anywhere, so for such a base the promises assume that the program does not fork.
[No fix is possible](../stated-limits.md#the-fault-is-in-the-users-part) there, and `library/cpp-fork-skips-ticks` shows it.

**Test.** `test_a_large_cpp_program_that_forks_costs_no_tick`.
