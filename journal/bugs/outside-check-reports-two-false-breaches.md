# The outside check reported two false breaches

Area: lab. Status: fixed.

**Found by** a model that repeated the outside check on the release.

**How it showed.** `everyday-500` failed P5 for one tick of a robot at rest, and `python-7` failed P2 for six commands.

**Cause.** A stall of 21 ms made a zero late, and the log rightly left that tick unconfirmed. The robot sent a zero on the next tick, as P4 allows, but
`_left_late` in tools/outside/credit.py asked for silence there.

The frame that drove was 133 ms newer than the last. But `fitting` in tools/outside/tags.py passed it over, since its tag was 0.00014199999999999998 and the command's 0.000142.

**Fix.** `_left_late` lets a robot go on at once if the log has nothing but zeros on the late tick and on those beside it. A stall or a pause must still explain
the late tick, and two in a row are still reported. `fitting` rounds the tag to whole microradians a second, as a command is, and allows nothing more.
Both records now pass, and no bound has changed.

**Test.** `tools/outside/check.py doctored --only small` fails without either mend. The judge must pass a late zero at rest, and a lower tag that takes over in
mid-ramp. It must still catch a late zero with no stall, two in a row, one just after a brake or just before a plan, and a late command that moves.
It must also catch that tag on an older frame, and a turn of 1 µrad/s over it.

**A third, found later.** `batched` reported "the answer to another call" when the model reversed a batch at the server that has only the known row to go by.
That server withheld the whole batch, but `answers.csv` has each answer from before that check. tools/outside/served.py now passes such an answer only
at that server, from a reversed call, and if no relay sent a plan for its frame. `check.py doctored` holds it to each of the three.
