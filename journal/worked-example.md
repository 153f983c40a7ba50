# A trained policy in the repository, and a sandbox

Area: library. Status: current.

## The problem

Only mocks had steered Leash. An earlier prototype put a small vision net and PyBullet around 0.4.0. It drove at the first try, but needed 87 dense lines of glue, 32 of them for keys, configs and start-up.
Unclipped, its fleet finished 3 tasks in 40 s and then stood, where the clipped one finished 28 in 60 s. No test of ours could have shown that.

## What the example is built on

| option | cost | verdict |
| --- | --- | --- |
| PyBullet and ONNX Runtime, as in the prototype | Debian 12 has no PyBullet, so a second package manager, and a Python that must match Leash's module | no |
| Debian's DART | 194 MB | not tried, since the next was enough |
| Debian's PyODE, and a ray caster of 25 lines | 2 MB. Physics takes under 1% of a core, and a picture of 128x96 1.1 ms | chosen |
| Debian's PyTorch | 596 MB. 3,000 updates take about a minute on one core | chosen, since users know it |

PyODE's `ParamFMax` is the number of an older ODE. With it the motors had no torque, and nothing said so.

The prototype's physics ran in real time, in a process of its own. Here the body catches up when it is read, by the times in the commands. So a stall of the test machine delays frames, but
cannot change what the wheels did. The test waits for tasks to end, and sets no pace. Its net has 1,000 updates, and four other seeds each ended 4 tasks of 4 at the right pillar.

## Figures

[The table](#the-runs) has them. Unclipped and clipped, three robots finished the same 30, 30 and 27 tasks in 60 s, at 72, 150 and 350 ms. In one reading the relay had slowed 30 plans of 145.
The prototype's clipped net finished 28, 28 and 18 on 0.4.0, and 22 or 23 at expiry 1,500, where this one finishes 27 to 30. The two differ in net, demonstrator and physics too, so that is no measure of Leash alone.

## The sandbox

`leash sandbox` starts the real `relay` and `server` commands on real config files, so what works there can be deployed. Its robots are real unless `--pretend` says otherwise, since that word waives checks.

| when it runs again | fault |
| --- | --- |
| it rewrites every config | a user's edits are lost |
| it keeps every config | a changed flag does nothing, in silence |
| it rewrites a config whose first line still has the hash of the rest, and names any other | chosen |

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The runs

From `./dev example --ms 72 150 350 --seconds 60`, with `--clip` or `--expiry 1500`. Each row is one run of three robots on 12 slots. Three runs at a time shared three cores of a
busy AMD EPYC virtual machine, with their logs in memory.

| the model takes | expiry | plans | tasks done | median task | mean m/s | jolts a metre |
| --- | --- | --- | --- | --- | --- | --- |
| 72 ms | 500 | as the net gives them | 30 | 5.9 s | 0.55 | 1.2 |
| | 500 | clipped | 30 | 5.9 s | 0.55 | 1.4 |
| | 1,500 | as given | 30 | 6.3 s | 0.52 | 0.9 |
| 150 ms | 500 | as given | 30 | 6.1 s | 0.52 | 1.8 |
| | 500 | clipped | 30 | 6.1 s | 0.52 | 2.1 |
| | 1,500 | as given | 29 | 6.3 s | 0.53 | 1.2 |
| 350 ms | 500 | as given | 27 | 6.8 s | 0.47 | 1.5 |
| | 500 | clipped | 27 | 6.8 s | 0.47 | 1.5 |
| | 1,500 | as given | 27 | 6.7 s | 0.47 | 1.4 |

A task is done if the model ends it within 1.05 m of the right pillar. None ended elsewhere, and no robot touched a pillar. A jolt is the body slowing by over 3 m/s². The mean speed includes
turning on the spot to search. The demonstrator drives at the robot's limits, so about a fifth of the net's plans pass them, and the relay [slows those](../docs/plans.md#fitting-plans-to-a-robot).
