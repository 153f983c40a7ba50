# `verify` cannot tell a swapped board's oldest segments from lost ones

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it shows.** An archive of 0.3.0 lists a board's last boot only when that board is back, so after the other
board's. If it is deleted as the oldest before the robot has called the upgraded archive, `verify` says that it is
missing unless it was the oldest, and exited with 1.

**Cause.** Manifest lines of 0.3.0 have no times.

**What was tried.** The archive adds the times when the robot next calls, which needs the segments. Without them, two
histories leave the same files. In one, the boot ran before the swap, and was rightly deleted. In the other, the board's
boot before it ran until the swap, and it ran after the return, so it is lost. Passing the first would hide the second,
so `verify` says that it cannot tell. The report ends once the other board's segments are deleted too.

The order of the lines, and the files' times, do not help. They tell when a segment was sent, which is at its board's
next start. Let A and B run on one board, and C on the other. Both A, B, C and A, C, B give the lines A, C, B, if C's
board is the first to start again. Only the deleted segment said which it was.

**Fix.** That answer is "not known", with status 3.

**Test.** `tests/real/log/test_verdicts.py`.
