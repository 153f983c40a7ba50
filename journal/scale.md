# One cluster of 10,000 robots

Area: relay. Status: current, but spreading robots over all relays is replaced by [cells.md](cells.md).

## The problem

10,000 robots and 5,000 servers should drive as far for each server as 400 and 200 do, with no master
and no cells. A robot links to two relays and a server to four, and servers move their slots toward
the neediest. The doubt was whether such local choices even out across 40 relays.

Every figure here is from `leash sim`, whose processors are infinitely fast and whose links have no
limit on bandwidth. They show that the logic scales, and say nothing of a relay's load.

## Metres and shares

`scale-400.toml` with three seeds and `scale-10000.toml` with one, on the logic of commit f5cce87. No
promise was broken.

| | 400 robots, 4 relays | 10,000 robots, 40 relays |
| --- | --- | --- |
| `metres_per_server_s` | 0.265, 0.265, 0.263 | 0.272 (103%) |
| server time against weight, by relay | 0.99 to 1.02 | 0.99 to 1.01 |
| by group | 0.99 to 1.02 | 0.99 to 1.03 |
| by robot, 5th to 95th percentile | 0.86 to 1.12 | 0.88 to 1.11 |
| `wait_p99_s` | 26 to 27 | 26 |
| `wait_max_s` | 30 to 35 | 40 |
| `wasted_share` | 13% to 14% | 13% |

The large fleet has 250 robots on a relay, not 100, and its pool is a little busier: 97% against 95%.
Waits are far over the 15 s that pacing aims for, at both sizes.

## Losing a quarter of the relays

`scale-10000-failover.toml` at commit 0f86f6a. Against the ten seconds before, the fleet drove 86% as
far in the first second, 94% in the second and 98% in the fifth.

## What grows

The same mix for 15 s with 100 robots on each relay, at commit 1ff913b. Memory is the whole
simulator's, with its records.

| robots, relays | a relay sends | a robot receives | a server sends | memory for each node |
| --- | --- | --- | --- | --- |
| 400, 4 | 3.78 MB/s | 1.42 kB/s | 4.56 kB/s | 98 kB |
| 2,000, 20 | 3.91 MB/s | 1.50 kB/s | 4.58 kB/s | 85 kB |
| 10,000, 100 | 4.08 MB/s | 1.83 kB/s | 4.59 kB/s | 90 kB |

No node holds anything for another relay's robots or servers. Two things grow with the number of
relays: every node's list of them, sent when it changes, and each relay's links to all the others.
