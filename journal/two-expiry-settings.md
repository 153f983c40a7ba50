# Two limits on a plan's age

Area: guard. Status: current.

## The problem

P1 says that no robot acts on a frame older than 500 ms. The model takes about 350 ms, and the pool
is sized for one plan a second for each robot. Those three numbers do not fit together: if the age
is checked on every tick, a plan drives for about 120 ms, and the robot stands for the other 880.

## Options

Figures are from `leash sim` on the empty scenario (400 robots, 200 servers, seed 1), at commit
dd01981, which paces evenly. Only `expire_after_ms` differs.

| expiry | ticks with a plan | metres per server-second | stops per 100 m | metres driven on frames over 500 ms old |
| --- | --- | --- | --- | --- |
| 500 | 15.6% | 0.041 | 6,170 | none |
| 750 | 47.2% | 0.364 | 694 | 72% |
| 1,000 | 78.2% | 1.381 | 15 | 78% |
| 1,500 | 98.0% | 1.882 | 0.6 | 91% |
| 2,000 | 98.5% | 1.896 | 0.03 | 92% |

1. **Check the age only when a plan starts.** This reads well and drives well. It is the last row:
   nine metres in ten would be steered by a frame older than the promise says, and nothing would
   tell the operator.
2. **One limit that the operator can raise.** At 1,500 it would also let a plan *start* from a frame
   1.4 s old, which buys 100 ms of driving and hides a queue that has built up.
3. **Two limits**, both counted from the capture: `accept_within_ms` for the start and
   `expire_after_ms` for the end of the last tick.

## The choice

The third. Both default to 500, so the default keeps P1 to the letter. The first can never be raised.
The second can, to 2,000, where the fake model's steps end and the table has gone flat. The setting
is in each boot's first log record, and the audit says how far robots drove past 500 ms.

## What the table showed that we had not expected

Metres do not follow ticks. From 500 to 750 the ticks with a plan triple and the metres rise ninefold,
because a short lease is spent on accelerating from rest. So at expiry 500 it matters more that one
robot's leases join up than how many plans there are, which is the case for taking turns.
