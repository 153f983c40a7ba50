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
