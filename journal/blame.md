# Whose fault a failed call is, and when that is forgotten

Area: blame. Status: replaced by [one-breaker.md](one-breaker.md).

## The problems

On 0.2.0 a pinned version that passed its warm-up and then failed kept robots standing beside a healthy
fallback, three rejected orders starved their neighbours, and a corrected order waited 15 s or more. On the
counting scheduler, `bench/hard/slow-spell.toml` drove 0.97 of the better release's metres, with 1.51 of its wait.

We suspected a poisoned latency shape. A trace of the tiers showed otherwise: a third of the pool stayed benched
for 10 to 30 s after the spell, and a few robots shuttled between two relays for 30 s.

## What was wrong

| rule | fault | mend |
| --- | --- | --- |
| Probes back off with the time unused | the first server's recovery said nothing to the rest | a recovery makes every unused server due once |
| A trial is due after the time for which the robot has failed | that moment recedes as fast as the clock, so every gap on a short pool was 15 s | the gap grows fourfold with each trial that costs others |
| Trust ends only with a plan | robots that were late in a spell were told so afterwards, left, came home and were told again | faster servers, a new order or a new pin forgive |
| The fallback plans if the pin has no tier | robots that always fail cast no blame, so the tier stayed | each robot keeps a second trust, of its pin alone |
| Probes go to the version in use, or the pin | a fallback that was never timed was never used | a robot in need probes its fallback too |
| A call's mean cost has a memory of 3,000 calls | after 6 s of slow network it read 2.1, and still 1.3 ten seconds later | it is dropped with the shape |
| Every wrong row counts, but only first rows succeed | a batch multiplied the failures | the first row speaks for its call |
| A change in the number of batch sizes resets the record and the tier | it now happens several times while serving | the record stays, and a tier grows with its shortest member |

## Batches

Only real processes showed these. The model took 250 ms and 20 ms a row, and rejected a call in 5 ms. The figure is
the metres of 19 robots on two servers with three bad orders beside them, against none, over 25 s.

| design | kept |
| --- | --- |
| The server halves a failed call, and runs a known bad row last | 0.92, 0.94. That row never had the time to run, so a corrected robot could stay refused |
| The relay gives a rejected robot a call of its own | 0.89. A good first half uses up the budget, and one bad row went unfound for 9 s |
| Rows with untried orders also go first | 0.95, 1.00 |

## What failed

- **Any report under 500 ms showed that a server had once been of use.** Servers of 600 ms report 490, since their calls
  are cancelled. They were probed for 26% of their time. It now takes 400 ms, or two answers in time in a row.
- **Each robot returned to a mended pin by its own trial.** The first to return filled its slots, and the last found none.
  One success now forgives them all.
- **A robot that has never driven may blame a server that has never answered.** It changed no result.
- **Doubling the gap between trials.** Robots that no plan suits then took 8.4% of the pool, against a limit of 8%.

We rejected a count of failures for each version without building it: three robots that are rejected in 5 ms would
condemn a version before its good calls return.

## Removing each rule

| without | what showed |
| --- | --- |
| a probe at once after a fast answer | pinned robots were at 0.5 of their plans after a pause |
| acquittal when the pace changes, or when a faster one is reported | status still said `slow` 20 s after a spell |
| patience with a server that is half of the pool | 89.5 m against a floor of 90, beside robots with low limits |
| a cap on what a short budget excuses | useless servers were up to 5% busy, against 3.5% |
| one answer at the reported pace resets the measured one | nothing: removed |
| "has ever answered", beside "has been of use" | nothing: merged |

The slow spell now gives 1.02 of the metres and 1.31 of the wait, over six seeds. The target for the wait is 1.25.

## A verdict must not cut off the evidence against it

A dozen bugs had one cause: the relay guessed whether the robot or the server had failed, and then made only calls that
agreed with the guess. docs/pacing.md has the rules that replaced that.

| choice | why |
| --- | --- |
| A doubtful failure is a *charge*, pressed once another server answers that robot | to blame at once lets one bad order bench the pool; never to blame lets one bad server stop the fleet |
| A charge lapses if its server has since answered, or the other has since failed | or the end of a spell that all servers had would bench those that were tried last |
| Trust is kept for each version, not each tier | tiers come and go as their servers are benched |
| A probe's plan from the fallback is still dropped while the pin works | failures now count against the pin, so the robot moves there by itself |
| The length of plans is kept for each robot and version | it depends on the instruction, and a pin's short plans say nothing of the fallback's |
| Trials of a robot that was only late stay on its best tier | the others are later still |

The search gained servers that reject, plan wrongly or too little, or lose requests, and a comparison of such servers with
dead ones. It found one sibling: after the whole pool had lost its requests for 16 s, each server waited for its own
probe (seed 33). The end of a wrong spell now makes all unused servers due, as that of a slow one did.

One test of stops at expiry 1,500 had a mean of 0.97 over 16 seeds, against a limit of 1, so any change could tip it. A robot's
frames were planned every 200 ms, so the retry of a call that ran long came up to that late. They are now planned every 30 ms
while its newest call is a tenth over the typical time, which gives 0.54.
