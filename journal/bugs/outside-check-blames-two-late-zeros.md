# The outside check calls two late zeros in a row a breach of P5

Area: lab. Status: open.

**Found by** the outside check's `everyday-bases`, on a host that stalled.

**How it showed.** A resting robot on a keeper had two unconfirmed zeros in a row, during a stall of 87 ms. Neither reached its motors. The check then faulted each of that boot's 990 later commands, and Leash's audit none.

**Cause.** `_left_late` in tools/outside/credit.py excuses a late command only after a confirmed one.

**Fix.** None was tried.

**Test.** None. A doctored record with two late zeros is still expected to be caught.
