# Slack in place of making up

Area: guard. Status: current.

## The problem

Ticks were put off by up to 7.7 ms, to wait for a sync or to follow a camera. Ramps ran at the full rate, and leases
began and ended with 2 ms and 0.3 ms to spare. So nothing could absorb a late command. Each case had gained a rule in the
motor loop, an exception in the promises and an excuse in the audit, and [ten bugs](bugs) remained.

## What each change costs

Metres per server-second (longest wait), simulated for 60 s on one seed. Seeds differ by about 1%.

| | `empty` | `strict-board` | `uneven` | `batching` | `long-expiry` |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 0.2315 (17 s) | 0.0951 (33 s) | 0.2778 | 14.40 | 1.884 |
| no tick waits for a sync or a camera; plans start with 14 ms to spare | 0.2293 | 0.0772 (40 s) | 0.2726 | 13.85 | 1.881 |
| **and a joining plan's first step allows for a lapse** | **0.2238** (17 s) | **0.0713** (43 s) | **0.2679** | **13.65** | **1.881** |
| or else a lease with under 14 ms to spare cannot be joined | 0.2048 | 0.0483 (58 s) | 0.2582 | 13.61 | 1.881 |
| or else every lease ends 14 ms early (on 0.3.0's ticks) | 0.1692 | 0.0553 (55 s) | 0.2330 | 13.35 | |

The last three rows keep the same promises: a stall of 12 ms at a join neither costs a tick nor jerks the wheels. Voiding
a late join would be free, but costs that tick. On 120 sites the mean fell from 1.05 of the reference to 1.02, and the
worst, of real boards, from 0.98 to 0.76.

Over 120 s and three seeds, `empty` fell from 0.237 to 0.228 and its longest wait rose from 17 to 19 s, and `strict-board` fell
from 0.101 to 0.078. Twelve robots on six servers lost 6.4% over twelve seeds. Eased stops lose most, as their leases end 14 ms
early: 0.298 to 0.241 on `empty`, and 0.138 to 0.124 on `strict-board`, whose wait rose from 27 to 47 s. Those runs had other
fixes too. Under a long expiry, a model that needs over about 475 ms no longer drives.

Against the commit just before it, over three seeds, the change alone costs this much of the other figures that have targets:

| `strict-board`, wait | `eased-empty`, wait | `eased-strict-board`: wait; unleased share | `uneven` | `in-step` | `hard-roaming` | `hard-canary-short` |
| --- | --- | --- | --- | --- | --- | --- |
| 33.8 to 42.7 s | 16.9 to 17.3 s | 27.5 to 47.3 s; 0.268 to 0.356 | 0.2645 to 0.2552 | 0.920 to 0.871 | 0.982 to 0.927 | 0.982 to 0.978 |

The longer wait on `empty` is [another fix's](bugs/new-instruction-loses-place.md).

Making up for every stall cost ticks: two pauses of 11 ms in one stop lost a tick in 2 of 6 tries. Before, they lost none, and
sent a step 11 ms too soon. [Shorter steps](short-steps.md) mend that.

Slack in ramps costs nothing here, since it is measured and a simulated host has no jitter. A fixed millisecond would take
5% off every robot's acceleration. The worst recent delay would take a quarter off for seconds after one stall, so
the mean is used.

## Braking a base that sat out a freeze

| option | verdict |
| --- | --- |
| Always one step from the last command | Each freeze holds a step for up to a timeout, so five can draw a stop out to a second. That breaks P3. |
| Always the step that a brake from the first skipped tick would have reached | Simple, but a pause of 150 ms takes a cruising base from 0.4 m/s to zero in one command. |
| **One step if the lease still runs; otherwise where the brake would be** | Chosen. The long step comes only after a freeze in a stop, and is within the rate for the time that passed. |

Braking after any late command failed a test of the ROS bridge. It calls a command late when a new subscriber, which may be
a base at rest, would get a jump. The bridge now [refuses that whole brake](bugs/stop-ignored-after-late-hand-on.md) itself.

## Ticks that were skipped with no witness

Earlier runs had three fleets that skipped ticks in the same 0.2 s with no late timer, broken promises whose records were
lost, and a skip at one boot in 900. A tick then had as little as 12.3 ms of room, and a plan's first command 2 ms. They now
have 20 and 12. That makes such skips rarer, and explains none of them.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rule

Time that every command spends on the link to the base does not count. A rise allows for the link being up to 4 ms quicker than it ever was. A brake
[assumes a steady link](../docs/promises.md#what-they-assume).

### When a tick cannot wait

A tick waits 7.7 ms at most, which leaves room for a stall of 12 ms. It never waits past the lease's expiry.

| if | then |
| --- | --- |
| a step needs a longer wait | The tick brakes by three quarters, a half or a quarter of a full step. That ends any lease, since the log has no shorter step of the plan. |
| a lease's last tick runs within 17 ms of the expiry | The tick brakes. |
| the base says that a command was lost | That command may still be leaving as the next tick begins, so the next step leaves 19.1 ms later. The motor loop first asks the base again, and waits longer if the command left meanwhile. |
| a step could not leave in time | The step waits for the next tick, or is [withheld](../docs/promises.md#a-base-that-only-knows-a-timeout). |

Say that one command of a brake leaves 12 ms late. The next sheds 0.06 m/s in place of 0.08, and leaves 6.1 ms into its tick.

Such smaller steps lengthen one stop by 20 ms at most. Past that, the tick waits for as long as a full step needs. On a base that only knows a timeout,
the top speed and an [eased stop](../docs/promises.md#the-eased-stop) leave those 20 ms unused. On other bases, an eased stop leaves 10 ms.

### Margins in a schedule

| margin | size | purpose |
| --- | --- | --- |
| `slack_us` | 0 to 5 ms | Softens each step of a rise, so that a late ramp wins its time back. It is three times the mean delay of the last 16 commands or so, plus what a slow link needs. A quiet board has none. |

**The lapse.** A base begins to brake as a lease expires, so a late first command of the next lease would jerk it. That command therefore also suits a base that has
braked until 14 ms into the tick. If the old lease expires 3 ms into the tick at 0.5 m/s, the command is 0.486 m/s and not 0.53.

- A base that takes [renewals](../docs/promises.md#the-renewal) is spared this. The log also gets a schedule with no lapse, which starts if the renewal surely arrived in time.
- On a keeper, the lapse keeps the commands [near the wheels' speed](../docs/bases.md#starts-and-stops-between-ticks). The first step allows for up to 14 ms, and a lapse of 34 ms also lowers the brake's commands by a tick.

### In the source

The guard has two halves. `Lease` counts ticks: which schedule may start, what it commands, and what cuts it short. `Pacer` holds those commands to
real time. It can only put a step off, shorten a brake's step or end a lease early. [The journal](slack.md) has the costs.
