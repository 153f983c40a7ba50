# Three reasons to move

Area: relay choice. Status: current.

## The problem

On a full radio, robots changed relay hundreds of times a minute. Their marked heartbeats stayed quick, so their own late frames looked like the relay's fault.
The primary said "too late" from what it had seen, and the standby, which had seen nothing, said that all was well. The opposite fault went unnoticed: a robot
crawled for good behind a queue that only its frames waited in, while the way to its standby was free.

Both come from comparing unlike things. The [race of heartbeats](relay-choice.md) compares like with like, and has held up, so the same idea now covers frames and servers.

## The design

A robot moves because its relay is dead, because the standby has been clearly better, or to go home. "Better" still has three kinds of evidence: the two races, and what each relay offers.

- **Frames.** A full, unmarked stand-in leaves for both relays at once. The primary must lose ten such rounds, with none lost by the other. This replaces stand-ins that went only to the standby,
  and only once no frame at all arrived.
- **Servers.** Each echo has a digest of the servers that the relay hears. If two relays hear the same ones, nothing that they say of them moves a robot.
  A relay also says plainly that its servers are broken, where it used to report a false single slot.
- **Large sites.** Beyond four cells, hashing deals servers out, and relays differ by a quarter through chance alone. Robots followed the luckiest. The standby must now hear four times as many slots.

With 10,000 batching robots on 100 relays (seconds 12 to 18, one seed), the fullest relay had 188 robots where the mean was 100. Before, it had 852 where the mean was 124.
That was with twice as many slots. At 20,000 it still left one of the first relays to steer with 771 robots, where the mean was 200: a robot would
not go home to under half as many slots. With bounds of 4 and 0.3 the fullest has 237 (seconds 14 to 18, one seed), and the fleet drives as far.
In 40 s of `everyday`, `batching` and `cameras` on shared radios, robots moved 0, 0 and 57 times. That and the figures at 10,000 include the thinner heartbeats and the booking of airtime.

## What failed

| attempt | result |
| --- | --- |
| Racing whenever frames were late, with frames still flowing | Where each flow has its own queue, the stand-in for the primary waited behind the robot's own frames, and the primary always lost. Rounds now wait until no frame is on its way, and only a robot that crawls starts them. |
| Starting the next round as soon as the standby had answered | Ties then followed each other at the rate of the round trip, and four robots on 2 Mbit/s never moved. |
| Holding frames until a run had been wholly undone | With a standby 400 ms away, the robot stood for seconds after its radio had mended. One tie now releases them. |
| Counting a stand-in's whole round trip | A [nearer standby won by distance alone](bugs/nearer-relay-wins-race-of-frames.md). |
| Twelve rounds at 50 ms, after the verdict that no frame arrives | A move took over 2 s. Rounds now begin when one frame has been missing for 700 ms. |

One number from each relay, the speed that it would give this robot, was not built. A standby that makes no calls cannot know it.

## Better evidence for the same reasons

Each needless move that was left came from a guess where a fact could be had.

| reason | the guess | the fact that replaced it | result |
| --- | --- | --- | --- |
| dead | Three lost echoes are no chance. | [The link's measured loss](bugs/lossy-radio-moves-robots.md) | 76 moves became none |
| dead | A frame holds heartbeats up for as long as the last one did. | The relay sends a receipt every 25 ms while a burst is arriving. | At 0.25 Mbit/s with fair queues, 73 moves in 100 s became none |
| dead | A link that is silent for 1.3 s is lost. | No relay is heard, so the silence is the robot's own. It keeps the link for 4 s. | With roams of 2 s, 53 moves in 20 s became none |
| better | An idle standby's path to the servers is the better one. | [The server says how long a request took to cross.](bugs/full-server-link-moves-fleet.md) | 3 to 5 moves each became 1 |
| home | Broken or slow servers may have mended by now. | [The standby tries them with a sample frame.](bugs/stays-with-broken-servers.md) | no return until they have |

In 30 s of `cameras`, the first three took 33 moves to 4. Receipts alone left two moves on the slow radio: the robot sent its next
frame, or a stand-in, behind the one that was still crossing. Both now wait, and each receipt undoes a round that the primary has lost.

## What is left

- [A takeover is slow under heavy jitter.](bugs/slow-takeover-under-jitter.md)
- A relay of 0.4.0 asks for no samples. A robot that left one as too slow, for a relay that hears other servers, stays away until its present relay fails it.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### How a robot chooses its relay

Relays tell robots [which of them steer](../docs/deploy.md#relays-that-steer-and-reserves). A robot ranks those by a hash of both names. The first is
its *home*, and the next is its *standby*. The robot judges its relay only against that standby. A fault of the robot's own radio
harms both alike, and so seldom moves it. A customer's robot also keeps [a link in another zone](../docs/hubs.md#when-a-zone-is-lost).

For example, the switch port of `relay-a` begins to lose a fifth of its packets. Its robots find that their standbys echo heartbeats more
surely, and move within about 2 s. They avoid `relay-a` for 32 s. If the port has been mended by then, they go home.

| the robot moves because | how it knows | which takes |
| --- | --- | --- |
| its relay is **dead** | The standby has echoed three heartbeats, and the relay none. On a lossy path the robot waits for up to eight. A relay that is taking a slow frame says so every 25 ms, and is not dead. | about 100 ms in the robot's turn, and several times a radio's jitter |
| | The relay drains, has had no server for 1.2 s, or [misses servers that another hears](../docs/networks.md#when-a-line-or-a-relay-fails). | one heartbeat |
| the standby is **clearly better** | The relay has lost 7 rounds of [the race of heartbeats](../docs/networks.md#the-two-races), or up to 20 on a lossy radio. | under 1 s for a slow relay, about 2 s for a lossy one |
| | The relay has lost 10 rounds of [the race of frames](../docs/networks.md#the-two-races). | under 2 s if frames are lost, and a few more if they are late |
| | The standby has [better servers](#relays-that-hear-different-servers). | about 1 s |
| the standby is its **home** | The standby ranks higher, and has been as good. | under 1 s from a reserve, otherwise up to 5 s |

A robot that holds a plan which has yet to start waits up to 60 ms for it, since a move would void that plan.
A robot that hears no relay at all, as in a slow roam, keeps its own for 4 s.

### The two races

**Heartbeats.** The robot sends one to each relay at the same moment. A relay loses that round if its echo is missing, or is later than the other's by
20 ms plus the radio's jitter. A poor path to the servers adds to a relay's time. A round that the standby loses undoes four of the other's. No round starts
while the robot's own frame or goal image fills its link.

**Frames.** Heartbeats can pass where frames wait or are lost. So while frames go missing, or are late and the robot crawls, the robot sends
both relays a full-sized packet once a second. A relay's distance does not count. A full radio delays both packets alike, and moves nobody.

### Going back

| the robot left its relay because that | and may return |
| --- | --- |
| was silent | after 2 s, if the robot is at a reserve |
| was slow or lossy | after 32 s. Meanwhile a third relay is the standby. |
| lost the race of frames | once eight full-sized packets in a row have arrived promptly |

Two things cut the 32 s short. The robot returns at once if its new relay has no server that is in time for it. If the new relay hears under half of
the old one's slots, the robot returns once the old one has lost no round for 3 s.

### Relays that hear different servers

Let every relay hear every server, and none of this moves a robot. Otherwise a robot prefers a standby with 4% more sound slots, or four times as many
if over four relays steer. It also prefers one whose servers answer in time, where its own relay's do not.

A relay is *poorly served* if it hears under half of another's slots. So is one whose servers mostly reach another relay sooner (by 20 ms, plus half
the round trip) or more surely (by a fifth of their messages). Such a relay ranks last. Its robots move within about 5 s, unless their own path to the
next relay costs more than it saves. If their requests had filled its path to the servers, it stays last for a minute after they leave.

A relay whose servers are all broken counts as having no slots. So does one whose requests have reached no server for 2 s.
While a standby's servers are broken or too slow, the standby tries them with copies of its
robots' frames and goal images, at most ten frames a second in all. So robots return once the servers are mended, and not before.
