# Status was green while robots crawled

Area: status. Status: fixed.

**Found by** a model running a fleet with short plans, and one attacking status.

**How it showed.** Plans that ended before the expiry left a robot at a third of its speed. A late camera went unnamed
on a short pool, or while the relay's forecast was good.

**Cause.** Creeping needed a low forecast, and a pool that was not short.

**Fix.** A slow robot also creeps if it has no plan for half of its time and nothing else explains that, or if its plans
are barely a frame long. On a short pool, its speed within its turns is judged.

Each new task excuses a second with no plan. The first fix blamed the plans or link of a robot whose own tasks cut them,
and the second excused a whole measurement, so a model testing status hid a crawl with a new task every 10 s.

**Test.** The two `Odometer` tests.

**Cost.** It takes two measurements, 15 to 30 s.

**Since then.** That rule and its `Odometer` tests were replaced: see [Green needs evidence](../green-needs-evidence.md).

## Again, by ramps and by new tasks

**Found by** a model testing the new rule.

| it said | the truth | cause | now |
| --- | --- | --- | --- |
| `well` | 0.13 of 1 m/s, at `max_accel = 0.4` | The rule counted time with a plan, and assumed the default ramps | It measures the speed kept |
| `well` | 0.03 m/s, with a new task every 0.5 s; 0.06 of 0.5 m/s, with a hold every 0.35 s | Each start was excused, and so was each moment of a hold | Starts under 2 s apart count, and are named. A brief hold hides nothing |
| "check that its link carries large packets" | A new task every 0.3 s | The same | The same |
| `well`, once in 25 s | It stood, as its relay and server came and went | Only failed tries needed proof of their end | So does an outage |
| "the model gives it plans that come too late" | The model took 51 ms, and the downlink held packets | Lateness was put down to the model | The words give the model's usual time |

**Test.** `TimesheetTest.*`, `Cluster.TasksThatComeTooOftenToDriveOnAreNamed`, and the crawls of `tests/real/status/test_verdict.py`.
