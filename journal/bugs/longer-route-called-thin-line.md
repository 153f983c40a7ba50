# A longer route was called a thin line

Area: status. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** A round trip rose from 20 to 60 ms, and status reported a queue of 41 ms for good.

**Cause.** The least round trip only ever fell.

**Fix.** For status, a round trip that keeps within 10 ms for 30 s is the route's own. The scheduler's figure is unchanged.

**Test.** `Sampler.ALongerRouteIsNoQueueOnceItHasProvedSteady`.
