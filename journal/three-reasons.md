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
- **Large sites.** Beyond four cells, hashing deals servers out, and relays differ by a quarter through chance alone. Robots followed the luckiest. The standby must now hear twice as many slots.

With 10,000 batching robots on 100 relays (seconds 12 to 18, one seed), the fullest relay had 188 robots where the mean was 100. Before, it had 852 where the mean was 124.
In 40 s of `everyday`, `batching` and `cameras` on shared radios, robots moved 0, 0 and 57 times. Both comparisons include the thinner heartbeats and the booking of airtime.

## What failed

| attempt | result |
| --- | --- |
| Racing whenever frames were late, with frames still flowing | Where each flow has its own queue, the stand-in for the primary waited behind the robot's own frames, and the primary always lost. Rounds now wait until no frame is on its way, and only a robot that crawls starts them. |
| Starting the next round as soon as the standby had answered | Ties then followed each other at the rate of the round trip, and four robots on 2 Mbit/s never moved. |
| Holding frames until a run had been wholly undone | With a standby 400 ms away, the robot stood for seconds after its radio had mended. One tie now releases them. |
| Counting a stand-in's whole round trip | A [nearer standby won by distance alone](bugs/nearer-relay-wins-race-of-frames.md). |
| Twelve rounds at 50 ms, after the verdict that no frame arrives | A move took over 2 s. Rounds now begin when one frame has been missing for 700 ms. |

One number from each relay, the speed that it would give this robot, was not built. A standby that makes no calls cannot know it, which is the cause of the stale verdicts.

## What is left

- With a tenth of all packets lost, 16 robots still left a sound relay six times in five minutes: four for silence, and two by the race of heartbeats.
- Robots whose requests fill each relay's way to the server still move back and forth. They lose the race of heartbeats, through the relay's stated detour.
- A robot now leaves broken servers for a single sound slot, but drives at 0.08 m/s there, and the open bug's bound is 0.1.
