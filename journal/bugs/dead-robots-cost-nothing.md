# A report charged almost nothing for robots that were down

Area: lab. Status: replaced by [fault-costs.md](../fault-costs.md).

**Found by** a model testing the pages.

**How it showed.** Killing 20 robots for 30 s lost 592 m, and the report said 12. A fault with `at_step` was not listed,
and a crashed relay left a green headline.

**Cause.** Time under way was counted from motor rows, and a dead robot has none.

**Fix.** Each tick of a trip counts, with a row or without. Faults that lie in wait are listed, and a crash is in the
headline.

**Test.** `SmallFaultCosts.RobotsThatAreDownCostWhatTheyDidNotDrive`.

**Cost.** None.
