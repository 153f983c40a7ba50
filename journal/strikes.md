# Finding a robot that takes GPUs down

Area: blame. Status: current.

## The problem

One robot's instruction made a model's process exit. With real processes, six models of six were dead within 1.8 s, and each died again on its return: 18 crashes in 40 s.
The other robots drove 0.35 m/s of 1.50. A frame that hung the model took every slot in 1.2 s. Breakers and budgets count a call's time, and not the GPU that it costs.

## The design

The first failure cannot name a robot, since a batch holds several and GPUs die of other causes. So the second call must be a controlled experiment, or a third is needed.
It runs alone, with no other suspect on that model, on a GPU that has answered another robot since the first failure. [The manual](../docs/blame.md#a-robot-that-takes-gpus-down) has the rules.

Each party states what it knows. A server says that a call lost its model, and lists the calls that still run. A pod chooses the GPU. The relay counts, and the robot's ticket carries the count to its next relay.

| with real processes, on a loaded host | before | after |
| --- | --- | --- |
| an instruction crashes six lone models: crashes in 40 s; the others' m/s, of 1.50 | 18; 0.35 | 2; 1.50 |
| a robot's frames hang two models of three slots for 9 s: the others' share of their metres | under 0.6 | 1.0 |
| its frames hang a pod of two GPUs for 2 s: the others' share of 20 s | 30 to 40% | 62% |

The last pod has no third GPU, so it loses the two hangs whole. In virtual time, six layouts of lone servers and pods each lost exactly two GPUs, on 12 timings of crashes and hangs.

## What each rule is for

| without | what happened, or would |
| --- | --- |
| suspicion as soon as a call runs long | Retries leave every 0.1 to 0.3 s, and four were under way before the first was known to hang. |
| the wait for a GPU that has answered since | A pause of all models looks like one robot's two hangs, and would bar robots for minutes. A wait of 200 ms was too short for three other robots in step. |
| one call at a time for a new task, on a quick model | With GPUs to spare a robot's calls overlap. Two timings of 12 struck three GPUs. |
| a longer wait for a large batch | Each call from the tail sent 16 robots alone. A short pool's frames in vain rose to 36%, where its test allows 32%. |
| no wait for a site's only robot | Nobody can vouch for a GPU there, and the robot lost 12% of its fresh share for nothing. |
| the count of outages | If one call in twenty loses its model, one in 400 would bar an innocent robot. At first it left out hung calls whose robots had driven on, and the search's `recovery` seed 203 barred a robot for two calls from a heavy tail. |
| a strike ends within 10 s, whichever relay has it | Each change of relay renewed it. In the search's `recovery` seed 113, a robot that roamed during an outage was barred for two hangs that were 15 s apart. |
| a third hang, for a task that has been answered | On site 59 of `bench/sites.py`, two calls from a heavy tail barred a sound robot, which waited 25 s in place of 13. |
| no bar if only some frames hang | Such a robot lost the share that its account had always given it. |

## Bars in doubt

Two bars fell on sound robots. Four models were killed 0.1 s apart, and a robot whose call and whose test both met a kill stood for 2 minutes, with its frames blamed.
And after two bad tasks, no task lifted the second bar, of 8 minutes. In both cases the evidence was not about the robot's present task alone: the model had answered that task, or had never seen it.

Such a bar now ends with one more test, once the pool has as many GPUs at work as when the failed test left. So the test replaces a GPU that the robot struck, and adds none to those that are down.
The wait is the outage times 1, 4, 16 or 64, by the robot's bars. Without that factor, a stream of bad tasks would keep one GPU down for good.

| | before | after |
| --- | --- | --- |
| a sound robot meets two crashes, of models that are back in 5 s | stands for 120 s | drives within 12 s |
| a sound task follows two bad ones, on models that are back in 2 s | stands for 480 s | drives within 18 s of the last crash |
| a task that the model has never answered crashes it: GPUs struck | 2 | 2 |
| a task that it had answered begins to crash it | 2 | 3, of which 2 are down at a time |
| a new bad task every 5 s for 150 s, on models that are back in 15 s | 3 | 4 |

We first thought of acquitting a robot if other GPUs died without its frames. That fails for a pod of two, and acquits each of several robots that share a bad task.
A fixed short bar fails too: a model that loads for 2 minutes would lose five GPUs before the first was back.

## Options that were not built

- **Two failures in a row, anywhere.** Killing all models at once, or a release that crashes on any real frame, would bar the fleet.
- **A server's own control, on a made-up frame.** It would serve a site of one robot too, but a relay could not tell a hung control from a hung frame.
- **One suspect in each batch,** which costs no capacity. A second robot with the same task could then convict its neighbour.

## A GPU that plans wrongly

Only a relay knows a robot's limits, and only a pod knows which GPU made a plan. So the relay reports the request, and the pod sets aside a GPU with a third of its last plans reported, if another has few.
With one such GPU of five, jolts fell to 0.03 a metre, from over 0.1. A relay that lies needs a third of a GPU's rows for this, and costs the pod one GPU.

## Servers that share one GPU

Six servers whose 120 ms models share a GPU by time slices each take 720 ms. The relay's probes kept all six busy, so no call was ever in time again.
While no server does well, the relay now rests all but one for a single call, 2 s into the spell and then ever more rarely. If that call is quick twice, with a jam between, the others rest for 15 s to 2 minutes.

| | before | after |
| --- | --- | --- |
| eight robots on six such servers, as real processes on a loaded host: m/s, against 1.29 on one server | 0.00 to 0.05 | 1.04 |
| in virtual time, 24 runs of 3 to 12 servers: share of one server's pace | | 73 to 95% |

**The cost** falls on a true slow spell that ends during such a rest. Spells of 6 and 15 s end just then, and their fleets lost 13 and 11% of the next 8 s, as means of ten seeds. Three fleets lost nothing after spells of 20 s.

Servers can also settle where they are slow but in time, at a quarter to a third of the pace, and the relay does not find that. The same trial would find it, but would then also stop every fleet whose model has merely slowed.
Nor does the relay look while it has a pod.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

A frame can crash a model, or hang it for a second or more. The relay finds that robot at the second GPU, and **bars** it.

1. A call loses its model, or runs far longer than usual. Each robot of that call is now a suspect, and gets one call at a time.
2. A suspect's next frame runs alone, on a GPU that has since answered another robot. A good answer clears the robot.
3. If that GPU fails too, the robot gets no calls for 2 minutes. If the call only hung and then ended, the bar lasts ten times as long as the call.

After the bar the robot gets one call, which can cost one more GPU. Each further bar lasts four times as long, up to about two hours.
The robot carries its bar to any other relay. For example, `leash status` says:

```text
FAULT     1 of 4 robots is without plans, namely odd: the model fails on its frames (they crashed or hung two GPUs in a row, so the robot gets no calls for now; its task is "odd").
```

Give that robot another task, and send the task to whoever keeps the model. A new task or pin lifts the first bar at once.

**A bar that is in doubt ends with one more call, once a GPU that the robot struck is back.** Status then says that the robot's `next call waits for their return`.

| a bar is in doubt if | the robot waits |
| --- | --- |
| the model had answered that task, and then crashed twice. Models that are killed one after another can do that to a sound task | until the GPU is back, and for 2 minutes at most. If that call crashes too, the robot is barred |
| the robot has another task or pin since its second bar | four times as long as the GPU was down. After a third bar it waits 16 times as long, and then 64 |

| more than two GPUs can be struck if | because |
| --- | --- |
| the robot had several calls under way, as it has on a slow model | each of those strikes before the first is known to |
| the model has answered that task before | two failures in a row may be chance, so the relay waits for a third. The third crash comes only once a GPU is back |
| the robot changes relay while its bar is in doubt | the next relay does not know which GPUs to wait for |
| no other robot gets answers | a fault of the whole pool looks the same |
| over four GPUs, and one slot in twenty, have failed in that way under other calls within about a minute | any robot may then meet two failures in a row |
| the task's frames hang the model only now and then | its account holds that robot to its share of the slots instead |
| the frame ends `leash server` itself, or its machine | a relay cannot tell that from a cut line |
