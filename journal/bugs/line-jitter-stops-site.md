# Jitter on a line stopped a site, even beside its own servers

Area: radio. Status: fixed.

**Found by** the simulator's search, once fleets with places had to recover. With no fault at all, eight robots drove 40 to 54% of the time.

**Cause.** The jitter passed for a queue, so the line's limit was cut. A cut that shortens no delay is undone, unless far more is booked than crosses.
With one far call in a second or two, that held by chance in most spans, so the limit fell to nothing.

**Fix.** An overflow is believed only from ten booked calls a second. A cut is held against the greatest load of its spell, and a delay that is no queue
may vary by half. A line that was cut far down grows quickly until it nears that limit.
Counting the requests really sent was tried first. It hid real overflows, and a site behind a thin line drove 43 m where 113 are needed.

**Test.** `Airtime.JitterOnALineDoesNotStopRobotsThatHardlyUseIt`.
