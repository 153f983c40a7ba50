# A robot's links in an estate of several zones

Area: relay. Status: current.

Figures are simulated, on `bench/estate.py --pod 10`: 399 robots and 27 GPUs. With `--fault zone`, one zone of three is cut off for 20 s, with a quarter of the robots and a third of the GPUs.
*Pace* is the fleet's metres from the third second of the cut, against those of the ten seconds before it. No run broke a promise.

## The problem

A robot took the first zone that answered for its home, for good, and kept both of its links there. When the zone went, it had to give up those links, and then
shake hands with one hub after another, while its shop's other robots did the same. On seed 1, a robot went 27 s without a plan. A lost handshake at the start left a robot in a far zone until it restarted.
Each robot also hashed its own name, so where a zone had several cells, no hub saw the whole of a shop's line.

## The design

- **A robot learns zones from directories.** Its config lists hubs and no zones. A zone is the hubs that one directory names, and a hub now sends its directory to a standby that asks.
  A seed that no directory names may be in a zone yet to be found, so it is dialled again after 1 s, and [at last every 10 s](estate-scale.md#why-robots-changed-hub).
- **Distance is the least round trip,** over at least eight echoes. It only falls, so the order of zones cannot flap. A path that grows worse is left by the race of heartbeats.
- **Three links:** two in the nearest zone that answers, and one in the next. Each zone has its own allowance of dials, or a dead zone's would use up the next one's.
- **A site agrees without talking.** Its robots hash the site's name, to choose among hubs, among zones within 7 ms, and for their turn to go home.
  An overloaded hub turns away whole sites. A hub with over 300 of a site's links says so, and those robots hash their own names from then on.

Orders needed no change. A hub that is not sure of its books says `CLOSED` on every link, and no robot moves to such a hub.

| option | why not |
| --- | --- |
| A `Roster` for each zone, as servers have for sites | A server's key names each site's relays. A robot would have to hand live links from one roster to another as directories came, and one host's name may stand for hubs of all zones |
| Two links, the second in another zone | In the prototype, one hub's death left its robots in the far zone, at 95% of their pace |
| A link in every zone | It costs heartbeats for each further zone, and helps only when two zones fail within a second or so |
| Zones in the order of the config | The office knows no distances |
| Hubs tell a robot where the rest of its site is | It would mend the site that lies 7 ms nearer to one zone, and is split. It needs a link in each zone, and was not built |

## Results

Seeds 9101 to 9103, which nothing was tuned on. The figures with no fault are means, and the others are in order.

| build | no fault: metres, fresh, jolts, stops | with the cut: pace, % | longest wait, s | longest time with no plan, s |
| --- | --- | --- | --- | --- |
| before | 8.76, 0.940, 0.23, 4.1 | 73, 75, 75 | 12.3, 34.7, 10.9 | 11.1, 38.8, 7.9 |
| this change alone | 8.87, 0.950, 0.24, 4.1 | 72, 76, 75 | 12.4, 10.3, 9.4 | 11.1, 8.8, 7.8 |
| 875ddf3e, which also books lines and changes pods | 8.96, 0.961, 0.23, 1.8 | **66, 69, 71** | 8.7, 8.6, 9.4 | 6.6, 6.3, 6.8 |

The waits of over 30 s were in shops on thin lines, which seed 9102 has with no fault too, before and (for 15 s) after. So this change by itself does little for the fleet's figures,
which a short pool sets. It spares the lost zone's robots their search for a hub: with GPUs enough, none lacks a plan for 0.7 s. With `zb` cut off, which has over half of the robots, it kept 75% on seed 1.

The third link adds about 9% to the bytes that robots receive, or 0.2 kB a second each. It does not show in the bytes that they send.

**The aim of 80% is missed, and routing is not what stands in the way.** On seed 1 with no fault and only 18 GPUs (`--gpus 18`), this change alone drove 10.21 m for each GPU-second.
That is 74.5% of the pace on 27, and with the cut it kept 74.5%. So from the third second the cut costs its GPUs and nothing else. Those that remain are 95% busy, and 80% would need 11.0 m from each.

The last row lost pace for the same reason. On 18 GPUs, e4cda547 drove 10.19 m, and 93452bb6, which changed how long a row waits at a pod, 9.53 m. 875ddf3e drove 9.57 m on seed 9101.

## Each rule by itself

Each was taken out in turn, and tests/sites/zones_test.cpp run.

| taken out | what happened |
| --- | --- |
| the third link | Robots did not drive on through the loss of their zone, and stayed in a zone whose hubs were all slow |
| a standby that answers keeps the robot in its zone | One hub's death sent some robots to another zone |
| the race against the other zone | Robots stayed in a slow zone, since its two hubs tied |
| sites' turns to go home | With the other zones 40 ms further, the race brought over three quarters of the sites back within 5 s. A zone that returns has one cell and no credit |
| ties between zones | Jitter chose, so one site used several zones |
| dialling seeds again | Robots that started in an outage never came home |
| the race abroad waits while the standby may yet win | Nothing, so that rule is gone |

**A wrong test:** the first test of a start without the nearest zone passed with no dialling of seeds. It killed the zone's hubs from the start, and then no hub steers until they return, so the robots were still dialling all.

## At five times the size

With `--times 5 --pod 8` and no fault, on seed 1, this change alone gave 8.93 m, 0.926 fresh and 0.36 jolts, against 8.82, 0.917 and 0.40. In both, 14 of 15 hubs steered, and robots changed hub about 1,900 times in 40 s.
The likely cause is that [simulated hubs are dearer than real ones](hub-cost.md#the-simulators-model), and split their cells. That [proved true](estate-scale.md#why-robots-changed-hub). With the cut, and the changes to lines and pods, the fleet kept 67%
and waited up to 12.8 s. Its pace dipped to 84% as sites went home. The whole estate was not run.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

A customer's robot times each zone as it starts, and again every 10 to 20 minutes. It then keeps three links: its hub, a standby in the same zone, and a hub in the next nearest zone.
A site's robots all choose the same hubs, by a hash of the site's name. That hash also chooses among zones that are within 7 ms of the nearest.
Where all servers are [pods](../docs/pods.md), every hub steers its share of the sites. With lone GPUs, a zone [steers with few hubs](../docs/deploy.md#relays-that-steer-and-reserves), as a site does.

| when | a site's robots |
| --- | --- |
| their hub dies, drains or is overloaded | move to its standby, in the same zone |
| their zone is cut off, has no servers, or is [clearly worse](../docs/networks.md#the-two-races) | move to the next zone, as quickly as to a standby |
| the zone returns | go home. Sites take turns over 10 s |
| they started while their nearest zone was down | find it within about 10 s of its return, and go home likewise |
| they number over 300 | spread over their zone's hubs, one by one |

Give each zone the `--planned-slots` of the whole pool, or its hubs cannot borrow for their guests. For example, with 180 GPUs in each of three zones, plan 540 for each.
The zones that remain then share their GPUs among all robots, so the fleet's pace falls with the GPUs that were lost. [Orders](../docs/hubs.md#give-orders) bind throughout.

A site that is about 7 ms nearer to one zone than to another may be split between the two. Neither hub then sees all of its line's traffic.
