# Stalls, and the broken promises that had no records

Area: guard. Status: current.

## The problem

Three reports had no cause. A run of 400 robots on six cores, beside 24 busy loops, broke 20 promises.
A tuning run of a peer on `real-board.toml` broke one. Both lost their records. And without real-time
priority, 3 missed ticks had no excuse from the bare timer.

## How they were sought

A library was preloaded into real fleets. In the tick thread it stalled just before or just after one
of a tick's five clock readings, by spinning above the bare timer's priority, as a hypervisor's stall
would. It also put the control and log threads and the physics to sleep at random. Fleets of 8 to 100
robots ran for 20 to 30 s on eight cores, at expiry 1,500 with a model so slow that many plans started
at their age limit. The outside judge read some of the runs too.

| trouble | runs | broken before | after |
| --- | --- | --- | --- |
| stalls of 2 to 4 ms at each of ten points, expiry 1,500 | 10 | 17, all between the guard's clock reading and the base | 0 |
| the same at expiry 500 | 10 | 0 | |
| stalls of 1 to 50 ms at each point, both expiries | 20 | 0 by the audit; 43 in two of the four runs that the outside judge read | 0 by both |
| stalls and sleeps of 1 to 50 ms in all threads and the physics | 2 | 0 | |
| 400 robots, six cores, 24 busy loops in their scheduling group, at nice 0 to 19 | 5 | 0 | |
| the same, each loop in a session of its own, which leaves the fleet a quarter of a core | 1, then 2 | 226 skipped ticks, 268 slow starts | 0 skipped ticks; 2 and 3 slow starts |
| 400 robots, two cores, no real-time priority | 2, then 3 | 9 and 11 | 1, 1 and 7 |

Every violation was of P4's beat, or the outside judge's rule of 40 ms. None was of P1, P2 or P5.

## The causes

**Ticks fell due before the tick thread could run.** The control thread placed tick 0, and then made
the thread, which waited for a core as an ordinary one: up to 0.8 s here. All 226 skipped ticks were in
such a start. One robot that waits 0.7 s gives 20 broken promises, so this is the likely cause of the
first report. An earlier mend had both threads ask for the priority, which does nothing for a thread
that has yet to run. The tick thread now takes its priority first, and then places tick 0 itself.

**A stall of 2 ms voids a plan's first command, and the timer could not see it.** At expiry 1,500 a
plan may start 2.3 ms before its age limit. If the host stalls in the microsecond between the guard's
clock reading and the write, the base discards the command, as P1 demands, and the robot stops. No
command jumps. The audit called that tick missed, and looked for a timer that was 5 ms late. It counts
exactly one broken promise, and needs that expiry, so it is the likely cause of the second report.

| option | why not, or why |
| --- | --- |
| Start no plan with less than 9 ms to spare | Every frame has 7 ms less, to spare one stop in hundreds of runs. Not built. |
| Do not count a discarded command as a missed tick | A robot could then excuse its own slowness. |
| Let any 1 ms of lateness excuse any tick | That excuses nearly everything on a busy host. |
| A finer timer, and a rule for this one case | Chosen. |

The timer now sleeps 1 ms and not 4, so every stall of 2 ms shows. A finer timer is also later in the
same stall, so the general excuse rose from 5 to 8 ms. As before, a stall of 9 ms always excuses a tick;
one of 5 to 8 ms no longer can. The short excuse holds only for a plan's first command that had its
2 ms, came after the limit, and met a late timer in between. At first that was all, and doctored
records showed a stall of 2.5 ms excusing a command that was 15 ms late. The timer must now also have
been late for all but 3 ms of the delay: 2 to send, and 1 that it sleeps through.

**A command up to 39 ms late was taken by a base that had begun to brake.** The 19 ms that bridge the
end of a lease applied on every tick. The speed dipped by up to 0.076 m/s and jumped back, and the
tables showed one command held for over 40 ms. A moving base now discards a command once its tick is
over. The dip remains possible only on the tick after a lease's end.

**A control thread that was held up for 10 s stopped the loop.** This came from reading the code: with
no room for a report there was no tick. By then the robot stands, so the tick thread now leaves out the
reports of ticks on which nothing changed.

**A freeze was taken for a tick's own delay.** The search found ticks skipped for seconds after a pause, in 5 of
2,000 fleets. It needed a tick that had been put off, and then a pause long enough for the base to stop. The first
command after it is zero, a step that needs 250 ms from top speed. That time had passed, but the loop counted it
as a delay within the new tick's period, and passed it on to the following ticks. A delay is now counted from the
start of the tick that ran. The first test written for it passed without the mend: its ticks were all on the grid.

**Three stalls were one.** Of 222 million commands on 76 virtual machines, one tick was skipped with no timer over
7.2 ms late. We suspected a tick that waited and so needed two turns on a core. It was under a lease and waited for
nothing: it followed its camera by 5.4 ms, which left 14.6. All eight processors of its host were starved for 18 ms. One
timer was 6.1, 3.0 and 7.1 ms late on three wake-ups in a row, from 1.7 ms before that tick was due until 1 ms after its
period. The records do not say on which processor the thread waited. In virtual time the same three stalls cost no tick,
at any of 200 phases, if the thread runs for 10 µs between them. So the audit now adds up one timer's successive
stalls, and excuses a tick only if they pass the 12 ms that a tick must outlast.

**A boot's first ticks.** 803864e was seen to skip them about once in 900 boots, while its control thread locked memory. The
tick thread now locks memory and runs a tick before tick 0 is placed. We tried to measure the gain, with a small program on
the library, real-time priority and alternating releases, and could not bring the fault back on Linux 7.3:

| boots of each | on three cores, unless one | skipped ticks: 803864e, now | latest first command, ms |
| --- | --- | --- | --- |
| 1,000 | 16 at once, 12 busy loops | 0, 0 | 1.5, 1.2 |
| 600 | 24 busy loops, the library dropped from the page cache | 0, 0 | 0.2, 0.4 |
| 1,500 | 60 at once, 48 busy loops | 0, 0 | 0.9, 0.2 |
| 400 | a heap of 100 MB | 0, 0 | 0.4, 0.5 |
| 300 | one core, at nice 5 beside two busy loops | 0, 0 | 0.3, 0.2 |

So real boots show no harm and no gain. Only a test that makes the base's first call take 124 ms tells the two apart.

## What remains

- **Without real-time priority, an overloaded host does miss ticks.** By the kernel's own count, 80,775
  of 80,879 ticks that woke over 20 ms late had spent nine tenths of that waiting in the run queue. A
  fair scheduler can keep one thread waiting while it serves the timer. The audit is right, and
  `leash run` now says when it lacks the priority. A time slice of 0.1 ms for the tick threads left
  1,780 and 28,624 missed ticks, against 1 to 45,399 without it, and was dropped.
- **600 processes on a quarter of a core can take over 10 s to start.** The audit cannot tell that from
  a robot that hangs as it starts, and counts it.

## Jitter after the decision

Braking early needs a tick's lateness before the tick is decided, so the measure moved from the command's leaving to its
decision. That opened a gap. One of 222 million commands on real machines left 1.08 ms late, and the next followed on
time, 0.03 ms sooner than P4 allows. No timer was late. No make-up was applied, so the delay must have come after the
decision. Such lateness is made up for again, though only while the late command still holds. On a lease's last tick with
nothing to spare, the expiry wins, and that pair of commands can still be too close.
