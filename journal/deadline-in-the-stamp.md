# The deadline in the stamp

Area: bases. Status: current.

## The problem

The ROS example was driven as a base that only knows a timeout, so each lease ended 60 ms early. On `strict-board` a plan has about 84 ms
left when it starts. The fleet drove 0.002 m per server-second, which is nothing.

## What the controller does

`diff_drive_controller` was read in releases 2.54.1, 4.43.1, 5.19.0 and 6.11.1. **It was not run:** Debian 12 and conda-forge offered neither it nor `rclcpp`.

- Each update asks for zero if the command's stamp is older than `cmd_vel_timeout`. From release 4, such a command is also dropped as it arrives.
- The limiter comes after that, and `max_acceleration` alone limits both directions.
- With `use_stamped_vel: false`, Humble stamps each command itself.

So a stamp of `valid_until` less the timeout is a deadline, which the controller obeys up to a period late.

## Options

Metres per server-second in `leash sim`, with a timeout of 50 ms, over 120 s and seeds 811 to 813.

| | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| stamped, driven as a timeout of 60 ms | 0.075 | 0.002 | 7.9 |
| **stamped, as a base with deadlines and a lag** | **0.203** | **0.066** | **12.9** |
| its longest wait in s, and jolts a metre | 18, 5.5 | 58, 11.2 | 10, 3.4 |
| a plain timeout, before | 0.102 | 0.004 | 8.6 |
| a plain timeout, now | 0.114 | 0.007 | 10.2 |

The later rows also have the blend and the renewal, and on `batching` no known row.

- **Keeping a timeout base's rules,** and setting back only a lease's last stamps, was not built. It keeps the top speed of 0.88 m/s.
- **Time to spare at a lease's end.** The controller brakes for a whole period once it sees a deadline pass, and one lease in three expired 0.3 ms after
  the next tick began. With nothing to spare, `strict-board` gave 0.0583, and with 4 ms 0.0538 (40 s, one seed). With 3 ms, a stall of 12 ms costs one period at most.
- **The example now sets the controller's limiter** to the brake rate. It used to forbid one, for fear of longer stops. With none, a lapse asks for zero at once.
- **A key of its own,** off by default. Many bases take `TwistStamped` and ignore the stamp, and Leash cannot see that. The config's old bound on the timeout stays, so
  such a mistake costs P1 only when the board freezes, and never P3.

## A plain timeout

A timeout counts from a command's arrival, so a lease's last tick need only begin in time. That wins 6 ms: 0.0068 against 0.0056 on `strict-board` by itself.
It was taken out again. The released terms say that such a lease ends a whole timeout early, the outside judge holds it to that, and the gain was too small to give up the margin.
The 12 ms that are left are the link's, and without a stamp nothing bounds a command that takes longer. Such a base still hardly drives on a slow board at 500 ms.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### diff_drive_controller

The controller counts `cmd_vel_timeout` from each command's stamp. Told that timeout, the bridge sets each stamp back, so that
the command times out at its deadline. A lease then loses only the controller's period and 3 ms, and not the whole timeout.
That [decides whether a slow board drives at all](../docs/bases.md#choosing-a-base).
