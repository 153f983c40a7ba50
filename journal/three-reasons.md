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
