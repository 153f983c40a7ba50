# Pods in the lab

Area: lab. Status: current.

## The problem

A pod is one process with several GPUs, but a scenario's `count`, its faults' targets and the figure of metres all count GPUs. A study had tried pods as one server
with eight slots of one fake model. That could not show a GPU that fails by itself, and its eight slots shared one proof.

## What a node is

| option | for | against |
| --- | --- | --- |
| A node is a process, and faults get a second range for GPUs | No node is without a process. | `pool:3` would name a pod in records and a GPU in a target. `leash capacity` and the search count nodes in a dozen places. |
| **A node is a GPU, and a pod's first one holds the process** | Seeds, targets, slots and samples needed no change. | The audit and the simulator must skip nodes that never start. |

The second was built. A fault is sorted once, as the scenario is read: `target` is what it strikes as a process or a link, and `named` what the file says.
So the frozen functions of links, radios and the fake model did not change. Three scenarios and 18 trials of the search gave the same results as before.

A pod's process ends only if one fault names all of its GPUs. Two faults that together name them all leave a server with no model, which is worth testing too.

## What a struck GPU looks like

`lab::Gpu` stands between the server and the fake model, or a real adapter, and shows the server what an adapter would. A killed model resets its connection. A paused or
unpowered one says nothing for the adapter's 10 s. Telling the server at once would have been simpler, and would have hidden whether a pod notices a hung GPU by itself.

The same class replaced the one that woke the fake model in `leash run`. That one had not passed on made-up frames, so real runs had proved their batches on robots' frames, unlike the simulator.

## The search

Drawing `pod` in today's trials would have changed every seed that is cited anywhere. So pods have three properties of their own, and the outside check a part.

| trials that failed | the first pod that drove | a later one |
| --- | --- | --- |
| `pods` | 4 of 60 | 5 of 100 |
| `pooling` | 6 of 16 | 2 of 16 |
| `bad-gpu` | 1 of 16 | 3 of 16 |

No promise broke. `pooling` found fleets that lost half of their metres or more by forming pods. `bad-gpu` found that one GPU which rejects every frame cost a pod of ten 64% of its metres.
[The manual](../docs/scenarios.md#the-search) has today's counts.

## Samples

`leash capacity` simulates a sample of a large fleet. For a quick model that batches, that had under ten GPUs, so its pod would have been smaller than the fleet's.
A sample now has at least one pod, of about the fleet's size.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Pods

With `count = 20` and `pod = 8`, the GPUs are dealt evenly to the fewest servers: `pool:0` has GPUs 0 to 6, `pool:7` has 7 to 13, and `pool:14` has 14 to 19.
Each GPU is a fake model with its own draws and load. A fault's target counts GPUs.

| fault | what it strikes |
| --- | --- |
| `kill`, `wipe`, `drain`, `pause`, `power_loss` | The models of those GPUs, and a pod's process if the target has all of its GPUs. |
| `slow`, `rejects`, `wrong_plans`, `short_plans` | The models of those GPUs. |
| any other | Each pod that has one of those GPUs. |

A killed model's calls fail at once, and a drained one's finish. A paused or unpowered model falls silent, and its server gives it up after 10 s, as an adapter would.
Only a paused model returns with the same load.
