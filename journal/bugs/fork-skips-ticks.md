# Starting a multiprocessing worker made a Python robot skip ticks

Area: bases. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** With 1 GB of heap, 9 of 10 forks cost a 260 ms gap in the commands.

**Cause.** A fork took 60 to 70 ms, and the motor loop's thread took 4 to 7 page faults for each. Fork write-protects
private pages, and a fault waits for the fork to end.

**Fix.** All that the loop writes is now in pages marked `MADV_WIPEONFORK`, which a fork leaves alone: the robot, a
descriptor's base, and the stacks of the loop and of that base's watcher. The stacks are Leash's own, since a thread's
descriptor lives there. Now there is no fault and no gap. A C++ base's own members are ordinary memory, and
`deadline_base` needs the interpreter, which a fork holds, so those can still miss ticks.

The loop still took a dozen faults in its first ten seconds, as it first used each page of its queue of reports, and those can
wait for a fork too. Such pages are now mapped in at the start, and it takes none.

The finder's script still failed now and then, with gaps of 41 to 60 ms. It times a command when its own Python reader, which has
no priority, gets to it. In those runs every tick's command had arrived, and the log had no late one.

**Test.** `Python.AForkCostsTheMotorLoopNoPageFault`, `Unforked.HasAllItsPagesFromTheStartSoThatNoFirstUseWaitsForAFork`.

**Cost.** None.

`deadline_base` has since been removed: see [the keeper](../keeper.md). `test_a_busy_interpreter_costs_no_tick` holds the interpreter.
