# Strides

Area: pacing. Status: replaced by [counting.md](counting.md).

## The problem

An adapter's extra millisecond cost 2.5% of the metres, where we had believed 1%. At a 350 ms model and
every second frame, a lease wins 0.17 m/s and the gap before the next loses 0.11, so small delays
matter a great deal. A sweep of the model's latency then showed a staircase. The one fixed cadence,
which had been checked only at 300, 350 and 430 ms, was poor between them.

A one-robot Monte Carlo model with a searched policy said what could be had, for each busy second: 1% more
at 350 ms, 8% at 330, 16% at 320, and 31% at 365. Two things gave it. One frame in three loses nothing to
the tick and the others 7 or 13 ms, so a robot should find that frame and keep to it. And a robot should
take short strides until it is fast. Feedback from the real arrival of plans was worth a third of the gain.

## What we built

`relay/strides` solves the decision process over the tick's phase and the robot's speed, in 0.3 ms. The
relay works the speed out from the leases that it has granted and those under way. It does not ask the robot,
whose true speed also reflects what the model wanted.

From `leash sim`, 60 s after 20, the mean of three seeds that nothing was tuned to, in metres for each
server-second. The standard error is under 1%.

| change to the everyday fleet | fixed cadence (cac81e2) | strides |
| --- | --- | --- |
| a model of 400 ms | 0.086 | 0.087 |
| 380 | 0.107 | 0.129 |
| 365 | 0.138 | 0.165 |
| 350 | 0.225 | 0.236 |
| 335 | 0.293 | 0.303 |
| 320 | 0.335 | 0.383 |
| 310 | 0.372 | 0.445 |
| 300 | 0.458 | 0.499 |
| 280 | 0.573 | 0.577 |
| 260 | 0.654 | 0.725 |
| 240 | 0.856 | 0.871 |
| 200 | 1.140 | 1.243 |
| 10 frames a second | 0.214 | 0.230 |
| 30 | 0.228 | 0.248 |
| `sigma` 0.03 | 0.292 | 0.314 |
| `sigma` 0.25, at 300 ms | 0.338 | 0.370 |
| expiry 600 | 0.502 | 0.534 |
| expiry 750 | 0.940 | 0.936 |
| a camera of 5 ms | 0.200 | 0.219 |
| a camera of 30 ms and a sync of 5 | 0.129 | 0.133 |

It has a price. `wasted_share` rose from 6.0% to 7.3%, since more answers are overtaken. Pools of three
or six slots at 350 ms lost 3 to 5%, while at 310 ms they gained a fifth. `uneven.toml` gained only 1%.

## Options

Commit 403e859 has each switch as an environment variable, unless it is marked as gone.

| option | switch | result | kept |
| --- | --- | --- | --- |
| end the turn of the slowest robot | `KAP` | 0.5 to 1.5% more | yes |
| shuffle the order of turns by a quarter of a second | `JIT` | 1% more at 350 ms, 6% at 300 | yes |
| look 6 requests ahead, or 16, and not 10 | `HOR` | 3% less at 350 ms; no change | 12 |
| fast servers for robots that are starting | `HEAD` | 7,503 m on `uneven` against 7,514 without | removed |
| a slower governor, or another target for it | `GAIN`, `WAIT` | no change | no |
| count each robot's load by its next few strides | gone | 0.5% more | no |
| know every server's true latency | gone | 1.5% more on `uneven`, so servers do not report it | no |
| no lane for a few servers that need every frame | gone | waits of 26 s on `uneven` and not 35, but 1% less on three other mixed pools | no |
| charge every stride for the answer that it may overtake | gone | `wasted_share` back to 6.3%, for 0.4% of the metres at 350 ms and 6% at 380 | no |
| charge only those under the joining period | gone | 6.5%, for 0.8% of the metres | yes, after the table above |
| spend a small pool's leftover slots on shorter strides | gone | 7% more on four slots at 350 ms, up to 5% less elsewhere | no |

## What went wrong

- **The first version drove 8% less at 300 ms**, with a sixth of the pool idle. Robots fitted their ticks
  to their first frame, and all had been switched on together, so every robot's best frame fell in the same
  67 ms of each 200. A robot now starts with one of its first three frames.
- **The waves stayed**, and we blamed the estimate of each robot's need. Turns were handed out in the order
  of starting, which was again the order of the phases. Hence the shuffle.
- **The forecast of speed took each answer to come at its mean time.** An early answer gains nothing and a
  late one costs, so robots were thought faster than they were: up to 3% less.
- **On `uneven` it first lost 2%.** Servers that are not provably different were given the pool's mean
  latency, and the fast ones had pulled that down to 340 ms. A fixed cadence had not cared.
- **We first let `wasted_share` rise**, since metres are what counts. Real runs then read up to 7.8% against
  a bound of 8, and a small simulated fleet passed it and failed its test. Hence the charge for overtaking.
- **The fleet recovered more slowly from an outage**: 73% of its rate in the third second and 75% in the fourth,
  against 90 and 84 (eight seeds). A fresh relay took its first, fastest answers for the mean, and strides are
  more sensitive to that. Mending it, and no longer hurrying single robots while all are late, gave 83 and 91.
- **Most of the simulator's gain at 350 ms was its own.** Its robots start at the very same instant, so the
  waves had cost 3% there. Real processes start further apart, and gained 1%.
- **At rest the best stride is a long one**, since a gap then costs nothing. We took that for a bug.
- A robot whose base only knows a timeout had never told its relay that its leases were that much
  shorter. It does now.
