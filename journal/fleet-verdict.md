# One verdict, from relays that remember

## The problem

With 15 of 20 servers dead, nothing on the page was red. A relay drops a silent node after 5 s, and a
pool that has shrunk looks just like one that was always short. `leash status` starts with no past,
so a rule in the watcher alone would have given two verdicts for one fleet.

## Who remembers

| option | why not, or why |
| --- | --- |
| A config key for the expected number of servers | It is wrong after each change of the pool, and has no default. |
| The keyring's list of servers | It holds keys that were never used. |
| The relay's logic keeps its dead | That is state on the thread that paces, for operators alone. |
| A thread of low priority samples the relay every 2 s | Chosen. The loop pays for one copy. The rest takes 0.1 ms for 100 robots, 2.8 ms for 2,500 and 19 ms for 10,000. |

One class, `Roster`, does the remembering in a relay and in a watcher. To it a relay is a watcher that
can never see the whole cluster. A relay cannot give the verdict itself: a server that is silent there
may be well elsewhere. So the metric comes from the watcher.

A dead server is missed for a day while the pool is short. With one hour, the morning shift would have
read "taking turns" for a pool that died in the night.

## Speed

The page showed up to 52 m/s for 40 robots limited to 1 m/s. It divided the sum of robots' odometers by
its own two seconds, but a robot reports every 0.9 s or so, and two or three reports could fall in that
time. A failover delayed reports, which gave a dip and then a spike. A longer window would only have
made the error smaller. Each robot now says how many ticks its counts cover, and its speed is its own
distance over its own time. Through 140 s of killed relays and servers, the highest figure was 40.0.

Relays work those rates out as they sample, so `leash status` no longer waits for a second round: 2.05 s
became 0.03 s at 10,000 robots.

## What was wrong at first

- A robot that had just moved to a relay that then died was forgotten, as one that had gone to a relay
  out of sight. It left a gap in the plots. Such a robot is now kept for 1.5 s.
- In a report, a fault's cost was its robots' loss until it was undone. A harmless kill of one server
  that was never undone got 11 m, all from a later fault. A later fault is now measured against the
  state that it found, and taken off the earlier one.
- Old missed ticks were going to be a warning. They never clear before a reboot, so they stay in the
  list, last, and an alert covers new ones.
