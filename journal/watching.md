# A separate watcher, fed over HTTP

Area: status. Status: current.

## The problem

No relay knows the whole fleet, and a relay's one thread is on the path from frame to motor, where
a millisecond costs metres. An operator wants one picture of 10,000 robots, most of all when a relay
has just died.

## Options

| option | why not, or why |
| --- | --- |
| Each relay serves the page, and relays pass their state over their own links | It needs no open TCP port. But each relay's work would grow with the whole cluster, on the thread that paces, and the page dies with its relay. |
| The browser asks every relay | Each browser adds load to each relay, and there is no history on opening the page. |
| Prometheus and a dashboard alone | Too slow for a floor, and a series for each robot. Kept for alerts, with series only for robots in trouble. |
| One watcher asks each relay once a second | Chosen, and the only page that was built. The price is an HTTP port with no password, on loopback by default. |

## Measurements

The guess was 0.5 ms for a relay's loop to copy the state of 2,500 robots. It took 3.1 to 3.8 ms,
with cold caches. Sharing each robot's telemetry in place of copying it, and reserving the lists,
brought that to 1.0 to 1.8 ms.

The everyday fleet ran for 30 s with no client, and with eight that asked for the floor and for a
robot as fast as they could. Other work on the machine swamped the comparison: the p99 from a model
to its relay was either about 1 ms or over 30 ms, with clients and without. The two pairs in which
both runs were undisturbed show no loss. No run broke a promise.

| seed | metres, no client | p99, ms | metres, eight clients | p99, ms | requests a second |
| --- | --- | --- | --- | --- | --- |
| 11 | 1,099 | 1.2 | 1,152 | 0.7 | 163 |
| 12 | 697 | 53 | 183 | 65 | 59 |
| 13 (load average 150 to 280) | 64 | 49 | 0 | no plans | 21 |
| 14 | 1,209 | 1.3 | 570 | 34 | 125 |
| 15 | 1,151 | 0.8 | 1,168 | 1.1 | 152 |
| 16 | 931 | 33 | 1,141 | 2.0 | 136 |

## What was wrong at first

- A watcher that saw only some relays called each robot that had moved to another "unheard": 82 of
  361 on one relay of a large run. It now says how many relays it cannot see, and leaves those
  robots out.
- Installing Debian's Prometheus to get `promtool` enables a server at every boot. The check now
  unpacks the package instead.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The live page

`leash run` and `leash demo` start a watcher too.

Click a robot, or type part of its name, for its last 30 s of frames, answers and leases. The page's address then names that robot. Plots hold ten
minutes, with gaps where nothing was known. If the watcher gives nothing new for 4 s, the page's verdict is "Not known".

Speeds and metres come from a robot's odometry, or from its commands if it gives none. They count all that the wheels drove, so they run a little above
a report's metres of route. Waits, and the metres under each model version, always go by commands.

Relays tell each other their `http`. Browsers ask only the watcher, which asks each relay once a second. On an
AMD EPYC core, that holds up a relay of 2,500 robots for 0.9 ms. A watcher of 10,000 (`tests/ops/big_relay.py`) takes 2.4% of a core.
