# The keeper misread small faults of clocks, resets and compilers

Area: bases. Status: fixed.

**Found by** a model that read the keeper as a firmware reviewer would.

| fault | what followed | fix | test |
| --- | --- | --- | --- |
| `micros()` falls back a little, as when it is read just before its carry | The keeper took that for 71 minutes, and went from speed to zero in one step. | Up to 1 ms back counts as no time. | `ACounterThatStepsBackALittleLocksNoWheel` |
| A time service slews the board's clock. chrony does so by up to 8%. | The robot halted for the slew and 10 s more, and blamed the keeper's clock. | The board compares its clock with `CLOCK_MONOTONIC_RAW`, and loosens its bounds by each change. | `test_a_slew_of_the_boards_clock_halts_nothing` |
| Datagrams from before a reset come after some from since | Each counted as a reset, and cost a stop. An old report of rest was believed while the wheels turned. | The last boot's frames are ignored while the present one is heard. | `FramesFromBeforeAResetThatComeLateShowNoRestAndCostNoCommand` |
| An `int` has 16 bits | 45,000 was an enumerator, which C99 then forbids. | It is a `long`. | `test_the_keeper_compiles_where_an_int_has_16_bits` |
| The manual's loop sent whatever the report gave | That was mostly 0 bytes, which on UDP is a datagram. Nor did it say that a send must not wait. | The loop is rewritten. | none |

Allowing the board's clock 8% at all times was passed over: it would hide a wrong prescaler of that size, and take 3 ms from each deadline.
The slew's test shifts the raw clock that one process sees. No real time service was run.

**Cost.** Two more readings of a clock for each read of the port.
