# One verdict, from relays that remember

Area: status. Status: current, but the rule for a slow camera is replaced by [green-needs-evidence.md](green-needs-evidence.md).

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

## A verdict that was green and wrong

**A pool that is far too short.** 40 robots on 6 servers finished no trips under "Well, taking turns",
which became a warning whenever one robot's wait passed a minute: nine changes in 165 s. The longest wait
is a poor signal, since it ends with each turn. The mean time for a metre is steady, 35 s there, and
compares directly with `max_wait_s`. Each relay smooths it, because `leash status` has no past, and leaves
a level only at three quarters of its threshold. The same fleet now changes its verdict once, after 30 s.
The mean alone would warn at every start, when all robots turn on the spot, so some robot must also have
waited twice the aim.

**A slow camera.** A low fresh share would find it only on an ample pool, and comparing the frame period
with the model's latency misses the robot's own delays. The time that one plan drives, over the time
between frames, has neither fault. Simulated, with a 350 ms model at expiry 500:

| robot | that ratio | m/s on an ample pool |
| --- | --- | --- |
| 4, 5, 6, 7 and 8 frames a second | 0.51, 0.65, 0.73, 0.82, 0.89 | 0.08, 0.22, 0.44, 0.70, 0.83 |
| 15 frames a second; the same on a short pool | 1.22; 1.70 | 0.94 |
| a slow board, on either pool | 0.98 | 0.67 |

The first threshold, 0.65, missed a robot at 4 frames a second behind a 300 ms model, which drove at 0.15 m/s. It is
0.78. A camera that is fast but 70 ms late gives 0.84 and 0.16 m/s, so the relay's forecast
is used too: see bugs/late-camera-crawl.md.

**Local stops.** A quarter of the fleet under a local stop was a fault at once, which woke people for robots
that let each other pass. Ignoring local stops would hide a stuck button. They are a warning, and a fault
after a minute.
