# Checking a deployed estate from outside

Area: lab. Status: current.

Hubs, pods, customers, desks and revocations had never run together as real processes under faults. A model that wrote none of them listed what the
manual promises, added the `estate` part to [the outside check](../tools/outside/README.md#an-estates-history), and then aimed trials at what random faults do not reach.
The host was loaded, so these runs judge what happened, and not how soon.

## Random faults: no breach

Twelve histories of 150 s had 1,400 faults. Eight ran on 7f75f6b3, two on 0076f259, and two on 1d56db18.

| promise | seen |
| --- | --- |
| P1 to P5 at the wheels, and no robot on another's plan | 56,877 plans, half of them from batches, on models that begin to shift their rows |
| Confirmed holds and limits bind, and are listed, through lost, wiped and restored hubs | 621 holds and 318 limits, counted for each robot |
| No customer reaches another | 692 stray holds and lifts, and 12,568 answers searched for another's names |
| One driver under a takeover | 307 takeovers |
| A revoked key gets nothing after 10 s, though no hub has the new file | 48 revocations. In the four histories that were timed, plans ended within 0.3 s |

The judge catches 19 doctored records. It also raised three false alarms, which were traced and mended in the check:

- A desk cuts a person's speed to a limit, and leaves the turn, so the curve no longer named the frame. The check's desk now drives under every limit.
- With `--wait`, `saved_by` leaves out a voter that saved and then died. Its disk had the order.
- An order's id passed for a customer's name.

## Aimed trials: five breaches

| breach | state |
| --- | --- |
| Hubs that were restored from before the voters changed drove a robot 5.4 m under a confirmed hold | [narrowed](bugs/hubs-on-an-old-list-of-voters.md). Beside a server with no notes it was still 5.6 m, until [each change retired a voter](changing-voters.md) |
| So did a hub that was restarted in turn, as `leash keys estate` advised | [fixed](bugs/hubs-on-an-old-list-of-voters.md) |
| A lone GPU's batch quoted one customer's task to another | [fixed](bugs/batch-error-quotes-other-customer.md) |
| A revocation was confirmed unsaved, and a restart lost it | [fixed](bugs/hubs-confirm-unsaved-revocation.md) |
| Two restored hubs showed a revoked key a later order | fixed in 1d56db18 |

These guesses were wrong: that a spare key outlives its revocation, in four orders of rotating, installing and retiring; that a site's revocation misses a key that was just
issued again; that commands at once lose changes to the master; and that a hub confirms a hold on a failed or hung disk.

Not tried: floods, power cuts, delays, large fleets, shares of the pool, areas and models on hubs, and the desk's page.

## Old bugs: none came back

Of 115 scripts for fixed or known bugs that move a robot wrongly or lose data, 104 passed and one showed the known `models/traded-middle-rows-drive`. Ten were out of date.
Brought up to date, eight of those passed. One needs 0.4.0, and one meets the hold that a joining site now has.

## Changes that only their authors had checked

| change | ruling |
| --- | --- |
| 95221108, strikes in tickets | Right: two spans of 5 s cannot pass 10 s. |
| 8f8d6322, probes of an idle pool | Bounded to 10 s and to idle tiers, but it has no test. It also returns early for a barred robot, and does not say so. |
| 472e71b7, stalls of a busy relay | It leaves a relay blind to its stalls from 60% load. In simulation 40 robots never left a relay that stalled for 25 ms in each 70 at `cpu_factor = 30`, and left within 6 s at up to 20. That cost 1% of the metres. |
| 6adb15d8, turning round | Right, and tested. |
| 3c1d2cb9, a third hang | It does what it says, and is less strict: the aim was two GPUs at most, and the manual was changed to three. |
| 93452bb6, times in `pod_parts_test` | As strict. Each was worked out again from the rule, and all are still exact. |
| `tools/outside/customers.py` | It let a plan drive for 0.8 s after a hold's confirmation, where only a lease may. It now allows the lease. |
| afce64b0, the audit's excuse in a brake | Less strict on real hosts, since it adds up the stalls of all cores. On 4 loaded cores, a brake's eighth tick could be excused at 29% of moments, where it was 9%. With that record laid over itself to stand for 32 cores, it was 100% and 61%. |
| be3d2d08, which narrows that | By reading, right for a full brake: the robot's own commands must be behind. An eased stop is always behind, so it still rests on all cores' stalls. |
