# A lone robot was called short of air

Area: radio. Status: fixed.

**Found by** a model testing large frames on a real 40 Mbit/s link. One robot used a sixth of it. Status said that the robot took turns, with 6% of
the air that it needed, and it drove at 0.39 m/s. With a relay of 0.4.0 it drove at 0.5.

**Cause.** With no rate known, a frame's own 50 ms in the air counts as a queue. A relay learns better once a lower load leaves the delay as it
was. But a turn always fits alone, so the load hardly fell, and the capacity went on sinking. In one run of three, two robots also went on taking turns. The likely reason is
that the load had first been measured while only one drove.

**Fix.** Where only one robot wants a cell, or the cell has been cut to under half of one turn, a steady delay is no queue.

**Test.** `Paths.ALoneRobotsTimeInTheAirIsNoQueue`, `SingleTurn.ItsOwnDelayKeepsNoOtherOutForGood`.

**What is left.** Several robots on such links still lose up to 45% of their speed for about 10 s, once, while the relay learns.
