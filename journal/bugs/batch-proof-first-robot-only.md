# Batches were proved, for good, on the first robot's frames

Area: batches. Status: fixed.

**Found by** a model testing servers and models. A model applied its first row's instruction to every row. With one
robot started first, a third of the fleet's moving ticks turned by another's instruction, with no warning.

**Cause.** The first 16 distinct answers were the examples for ever, and all had one instruction.

**Fix.** A proof covers only the traits that its trials varied. Each of the first four instructions and goals goes
alone, becomes an example, and suspends batches until the largest size passes with it. Four examples are renewed at each
retest, one row of a real batch is replayed alone, and the known row has another task than the first row where it can. A
flaw that needs a fifth instruction is found only when one of those meets it.

**Test.** `Batches.AreNotProvedForGoodOnTheFirstRobotsTask`.

**Cost.** A retest for each of the first four tasks.
