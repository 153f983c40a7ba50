# One breaker, one budget, one account

Area: blame. Status: current.

Each bug in [blame](blame.md) had added a state. A server had ten and a robot ten, a robot had a trust of its own beside one for each version, and four kinds of
retry each had their own rate. Trials backed off for each robot alone, so 16 failing robots took two fifths of a small pool. docs/blame.md has the present rules.

| was | is |
| --- | --- |
| a server's surprise, misses, last answer and promise; a robot's two kinds of trust | one `Breaker` |
| `trial_costs`, dear tiers, owed trials and growing gaps | one `RetryBudget`, which probes use too |
| `wrong_tiers` | read from the robot's charges |
| `Usage`, and each version's overrun | the `Account` |

Three things stay outside the breaker. Whether a server is a last resort compares it with the pool. Whether hung calls hold all its slots is a fact from its offers.
And a probe's period still grows with the time unused, since a server that is merely slow never fails.

## What the budget needed beside it

At 3%, a pool of two slots affords a trial every six seconds. After a spell that failed every robot, ten of them would need a minute to return. So a good answer to a breaker that was out
closes that version's other breakers, with half a verdict left. A robot that fails now and then would keep raising false hopes, so each breaker takes such news after 2 s, then 4 s, and so on.

After a spell of wrong answers, plans drove only 93% of the ticks for five seconds. We guessed that robots came back in step, but letting each return by its own trial changed nothing.
The tier had learnt the spell's failures, and turns booked 17 slots in place of 12. Clearing what it had learnt did not raise that share, and on one seed of 16 the few calls
that followed doubled the bookings. Both were dropped.

Two recovery tests then fell to 0.73 and 0.91, against 0.78 and 0.95. A trace showed servers returning at five a second: with most of them out, one robot had a turn, and each frame made one probe.
A frame now makes up to three, of servers that are out or mending.

The everyday fleet drives 0.251 m for each server-second both before and after, on three seeds. Its longest wait is 18.6 and 19.2 s, with 4.35 and 4.34 jolts a metre.

## The known bugs

Each is the simulated fleet of its test, before and after its own mend.

| bug | cause | mend | before | after |
| --- | --- | --- | --- | --- |
| A robot whose calls hang cost another its plans, on three slots | the account looked only at the last half minute's mean | such a robot also sits out while a turn beside its slow calls would exceed its share. Waiting until those were overdue gave 0.92 | under 0.92 | over 0.95 |
| A robot that kept restarting waited twice as long | a restart dropped the metre that it was owed, and a ticket from another relay dropped its place | both outlast the restart | 29 s against 18 | 20 s against 18 |
| Robots that park between short trips got more | the head start for turning round counted each park as a wait | no head start for two trips in a row | the rest got 0.73 | 0.89 |
| One wide server whose calls are often late drove less far | not its width, as we had thought, but its pace, which swung from 0.28 to 0.84 s. Of calls that begin together the quick ones end first, and each such run passed for a change | a run must outlast the calls beside it, and the server's own test scales with its scatter | 0.73 | 0.99 |
| A quota of processor time passed for a batcher | both end calls together | a batcher's call outlives one such bunch at most | 1 slot of 16, in 4 of 4 real runs | in 1 of 10 |
| A size's first trial held the only slot | it had no limit, in case it compiled | it is given up after 0.5 s, then 1 s, where the model can | over 2 s more wait | 0.1 s |

The first mend had no margin: over 16 draws of the hangs, the other robot kept 0.914 to 0.987, and under 0.95 in four. A robot now counts as at fault once a quarter more of its slot time is overdue than the others', where
it took two fifths. The same draws give 0.951 to 0.996, and 15 of them over 0.98.

Under a quota, the last case in ten came from robots whose frames keep their phases, so that every other period of the quota ends no call. In a model of that fleet, 40 of 200 runs ended with the verdict of a batcher.
The rule is now that a batcher's bunches lie at least its quickest call apart, and none of the 200 does. In 24 real runs, the robots kept at least 93% of their pace. A model whose calls take under one period of its quota can still pass for a batcher. One that states its width never does.

## Still open

- **A model that runs 4 of 16 slots, and drops late calls.** The bad seeds settle on 5 slots, which foretell the times nearly as well as 4, and make a fifth of the calls late. After a fall, one slot fewer is now tried
  if many calls are cut short. Of 24 seeds, five drove under 0.8 of the metres with the right `slots`, and the worst 0.46. Then one did, at 0.66.
  A try of more slots is now also undone as soon as its calls are cut short plainly more often than before it. Over 72 seeds, the mean rose from 76.8 m to 78.3, where the right `slots` give 84. Seeds at 68 m or less
  fell from seven to three. Judging the try by a fading mean left five, since the start's late calls were still in it. What remains is a try of 5 that passes by luck, or a limit that falls to 3 and is tried too seldom.
- **Four robots pinned to seven slots get 70% of the others' speed.** One turn of theirs needs 5.1 slots, so only one fits. Squeezing in a second gave them 88 to 98% of their share of slot time, but only 71 to 84% of the speed, since
  the two robots then take each other's slots. It was dropped. A sparser stride was tried by giving them cameras of 10 frames a second. They then had 95% of the others' slot time,
  and still only 77% of the speed. With `max_wait_s = 25` they had 69%. One turn at a time gives each a quarter of the time, against the others' third, so about 75% is this fleet's ceiling, and nothing was built.
- [Drawn fleets that recover slowly.](bugs/drawn-fleets-recover-slowly.md)

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

A relay keeps one **breaker** for each server, and one for each pair of robot and model version. Each failed call adds to a breaker's evidence,
and each good one halves it. With enough evidence the breaker is **out**, and gets only retries, until one of those ends well.

| the breaker of | is out after | the relay then |
| --- | --- | --- |
| a server | two wrong, missing or late answers in a row. It takes more if like servers often fail too, or this one is half of the pool | sends it only **probes**, which are copies of frames |
| a robot and a version | four wrong or eight late answers in a row. A call that hangs counts as two to four | uses the robot's fallback, or with no pin, the other versions. With none left, the robot gets one **trial** call a second, and no turn |

A *wrong* answer is an error, a rejection, or a plan that is malformed, [too far over the limits](../docs/plans.md#fitting-plans-to-a-robot), or too short to start. A rejection, a short plan, or a failure of a robot that
keeps failing may be that robot's fault. It counts against the server only once another server has answered the same robot well.
A server whose calls fail a fifth more often than the rest's is a **last resort**: it gets only the work that the others lack the room or the speed for.

**A late call has one cause,** and status calls a server `slow` only for the last of these:

| cause | how the relay knows | status |
| --- | --- | --- |
| the robot | Its camera, link and disk took over a quarter of the time, and left less than the server usually needs. | names the robot |
| its frames | The robot's last two calls were late too, and the server has since been in time for another. A call that was late on its way also needs a frame four times as large as that other's. Such a call counts toward neither the server's breaker nor its pace. | names the robot |
| the path | The request or answer was lost, or spent over a quarter of the budget on its way. | `calls_late` |
| the model | Otherwise. | `servers_slow` |

**One budget pays for all probes and trials:** half of the slots that no turn needs, and 3% of the pool's time. Whatever has waited longest goes first.
A server is probed after a quarter of the time for which it has had no work, and at least every 30 s, or 4 s if its answers were wrong (0.7 s while half of a short pool is out).
While no slot is spare, a robot whose plans have all been invalid waits a second between trials for each failure in a row, up to 10 s, and each of those trials costs the budget three calls.
So does a robot whose frames are too large for the way to the servers, even if slots are spare.

**A mend for one is tried for all.** When a breaker that was out gets a good answer, other robots return to that version, and after a server's bad spell, all unused servers
are probed. While most servers' last calls were too slow, probes need no budget, and it is refilled when that spell ends. A new task or pin also closes a robot's breakers.

**Each robot's name has one account,** which outlasts a restart. It is charged for all the robot's slot time, hung calls too. A robot whose calls keep hanging, far more than the others',
sits out while it would hold over its share of the slots.
