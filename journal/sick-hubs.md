# A hub on a slow machine stands aside

Area: hubs. Status: current.

## The problem

In [the estate's second run on many machines](estate-on-machines.md#why-the-last-were-last-starved-hubs-keep-their-robots), hosts took 31 to 68% from three hubs. Their robots stayed, and had plans for 11 to 45% of the time.
Two rules were wrong.

1. A relay that stalls more than another says that it is poorly served, which sorts it last among those that may steer. But once [all of a zone's hubs steered](zones.md), the last steered too. So that rule had stopped working for hubs, and no test showed it.
2. A relay counts no stall while it is busy, since its own work may make it late. A starved hub is always busy. It sheds some sites, its pressure falls, and those sites come home again.

## The rule

A hub that stalls more than another stands aside, as long as half of its zone's hubs steer. A hub also does so once it has shed 15% of its turns, while no other hub is busy and one carries over half as many robots.
An idle hub cannot tell that its machine is slow, so it remembers that for a minute. It steers again as soon as another hub is busy.
A busy hub states no share of stalls, which is how the others know that it has no room. One that stands aside states a share of 1. No message changes, and a site's own relays work as before.

## Figures

These are simulated fresh shares of an estate of 106 robots and six hubs, over 15 s that begin 3 s after the fault. They are means of seeds 5 to 7. The rule was chosen on 5 and 6.

| one hub | is well | dies | stalls for 25 ms in each 70 | is 20 times slower | 30 | 40 | 65 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.975 | 0.974 | 0.965 | 0.931 | 0.885 | 0.888 | 0.919 | 0.942 |
| now | 0.975 | 0.974 | 0.974 | 0.968 | 0.966 | 0.968 | 0.970 | 0.971 |

The column of stalls concerns the first wrong rule, and those of slowness need both mends. The longest wait with a slow hub fell from 11.5 s to 4.6.
With both hubs of a zone 40 times slower, the runs are the same as before, at 0.76. With all six 30 times slower, two seeds are the same and one fell from 0.654 to 0.642.

The whole estate on seed 88202 drives as before: 9.19 m for each server-second, a fresh share of 0.965, 0.926 at the places' 5th percentile, 0.19 jolts a metre and 1.7 stops in 100 m. Its longest wait was 7.8 s, against 8.6, which is within the seeds' spread.
With the rule's first form, a twentieth was the same to the last digit on seeds 4401 to 4403, with and without a lost zone.
It costs no GPU time or airtime. It has not run on many machines.

## What failed

- **Taking the turns that a hub sheds for its share of stalls.** With one slow hub that did as well. With all six slow, the first to shed gave its robots to a hub that was about to, and the fleet's share fell from 0.677 to 0.570.
- **Standing aside beside any one hub that is not busy.** A reviewer halved a full zone with it. One of four equal hubs restarted, and was idle as it returned. The other three were shedding, and took themselves for starved.
  The fresh share fell from 0.95 to 0.55 and from 0.86 to 0.40. Those runs are now the same as with no rule.
- **Setting aside every hub that is poorly served.** In the whole estate's first two seconds, most hubs hear few pods and say so. On seed 88202, jolts rose from 0.19 to 0.21 a metre, and the longest wait from 8.6 s to 11.5. No twentieth showed that.
- **Asking that another hub carry as many robots.** Hashing gave the slow hub the most, so at 20 times it never stood aside, and at 30 and 40 only late.

## What is left

- A hub that stays slow takes its robots back once a minute, and then loses them again.
- A hub that sheds under 15% of its turns keeps most of its robots, as an overloaded relay does.
- A zone whose other hubs are over 60% busy keeps its slow hub. Just under that, robots move to and fro: 60 of them 200 times in 30 s, at no cost in metres.
- If the only well hub then dies, the fresh share is 0.947, against 0.980 with no rule (one seed).
- Robots are slow to leave a zone in which every hub is starved.
