# A discarded renewal counted as taken

Area: guard. Status: fixed.

A base that discards a renewal brakes from the old expiry. If the robot believes that the renewal arrived, the next plan starts
from the full speed. After a stall of 12 ms, the wheels were then told to gain over 0.075 m/s at once, where P4 allows 0.03. Two bases
showed that in virtual time:

- One had the renewal 0.1 ms later than it said, which the manual allows, and the renewal left 70 µs before the expiry.
- One lost the renewal, and its `left_at()` still gave the time of the command before.

The motor loop only asked whether `left_at()` was within the deadline. Now the time must be no earlier than the renewal's
`send()`, and 0.1 ms or more before the deadline. Otherwise the schedule that allows for a lapse starts. `tests/robot/join_test.cpp` has both bases.

A base that is wrong by more than 0.1 ms can still cause the jump. That is why renewals are off by default.
