# What a GPU's restart costs

Area: batches. Status: current.

Figures are metres lost by `bench/faults.py`'s site of 200 robots on 13 GPUs, simulated. A single frame takes 42 ms, and a batch of five 87.

## The problem

When each GPU was down for 1 s, 2 s after the last, the site lost 363 m, with pods or without. The first guess was that cruising robots give a new load too few frames whose plans differ.
A trace of every call showed that to be the smallest of three causes. A pod's GPU rehearsed for 2.9 s, and then made single calls for 1.2 s, until real frames had passed.
It then lost batches to its known row. That row is chosen to differ from the robots' last plans, of which a new load knows none. So it often matched a cruising robot's plan, and each batch then needed two known rows.

## Changes

| change | what it gains by itself, on the seeds that it was tuned on |
| --- | --- |
| A robot that is new to a load is taken to drive as the others do. | Without it, the rest loses 498 m in place of 201, and 712 m after a power cut in place of 586. |
| The rehearsal uses real frames that the last load answered. Answers are learnt anew. | A GPU batches as it joins, 1.2 s sooner. With the patch below, 156 m became 83. |
| A load from before the loss no longer counts as reachable. | It had held the GPU to single calls for 64 replies. With the patch below and the first change, 387 m became 156. |
| If all plans are alike, real frames are asked for under other robots' instructions. | Retests take half as many trials, and no longer stall. Ten robots on one restarting GPU drive 140 m, against 124. |

They cost at most eight more single calls for each load, and no airtime.

## Results

Seeds 21 to 24 were not tuned on, and 21 and 22 served without pods. *After* also has other changes to relays and pods, up to 2719c2a8.

| fault | pods, before | after | aim | no pods, before | after |
| --- | --- | --- | --- | --- | --- |
| all GPUs restart in turn | 145 | **65** | 40 | 362 | 127 |
| all lose power for 1 s | 657 | **622** | 540 | 860 | 642 |
| a GPU dies; hangs; is twice as slow | 9.1; 4.0; 3.1 | 1.0; 2.6; 3.2 | 6 | hangs: 9.6 | 8.6 |

Seeds 1 and 2 have five more robots on the move. Their rolling restart fell from 363 m to about 200, and their power cut from 811 to 586.
A drained GPU brings no robot to rest, and on 26 GPUs nor does a drained pod of seven. There a dead pod costs 11 m, and one that stalls for 25 ms in each 70 costs nothing.

Ten cruising robots on one GPU drive 187 m in 20 s. A restart of 1 s must cost them about 13 m, which leaves 174. On six new seeds they drive 138, or 79% of that, against 132 before.

## What stands in the way

Each load must pass 32 batches with every row checked. That is 2.5 s of trials, so a restart takes 3.9 GPU-seconds, and the roll keeps 1.9 GPUs out.
With no fault, seed 1 loses 21 m in 30 s on 12 GPUs, 242 on 11 and 609 on 10. After a power cut, every GPU spends those 32 batches at once, at half of its capacity or less.

## What failed

- **Leaving the 32 batches to real calls that hold each frame twice** ([the patch](paths/probation-in-service.patch)) gave 83 m in place of 200, but weakens the proof.
  In 86% of those batches both robots had nearly the same plan, so a trade of their rows would not have shown. A server that joins early still counts such batches, between its trials.
- **No trial while real batches do show trades** gained nothing after a power cut: 585 m against 586.

## Skipping frames in place of turns

A later trace of the rolling restart, row by row, found that most of the metres went to how the pool met its shortage, and not to the shortage.
A site that is a tenth short for 4 s need only skip a frame now and then, which a smooth ride's slack nearly hides. Four rules did worse.

| the rule | what it did | now |
| --- | --- | --- |
| Credit fell with the GPU, and the governor then cut it further. | Relays ended turns, so robots stood for up to 4 s while the pod had room again. | For 6 s the pod lends the absent share too, at its highest fill. |
| A row went back after 40 to 55 ms. | The robot heard too late for its next frame, so each refusal cost two frames: 0.13 m in place of about 0.02. | The pod foresees when its GPUs fall free, and refuses the row as it comes. A row that it takes may wait twice as long. |
| The next frame had no more claim than any other. | Two refusals in a row brought the robot to rest. | That frame goes first. |
| Rows beyond a relay's credit were left out of the load. | The pod that refused them seemed the emptier. It drew 10 slots of asks onto 4 GPUs, while the other had 2 on 7. | They count in the load that this relay hears, and no other. |

These are means of seeds 1 to 8, which the rules were tuned on, in a build with a switch for each. Differences under 15 m are noise.

| | metres lost | robots at rest | worst gap, ms |
| --- | --- | --- | --- |
| before | 178 | 61 | 3,880 |
| refusing at once, by itself | 174 | 67 | 4,540 |
| the credit and the longer wait, with late refusals and moves | 100 | 26 | 1,080 |
| the credit, refusing at once, and going first | 116 | 29 | 900 |
| those, and the longer wait | 83 | 20 | 980 |

The last rule of the first table came later, on a build in which a frame may try a second pod. On six of those seeds it took 131 m to 105, where that build lost 196 without any of the four.
The cost is jolts: the roll has about twice as many. A skipped frame has also crossed the radio in vain.

**All of this applies only while relays ask for at most a fifth more than the pod has or expects back.** Without that bound, a GPU's death in a pool that was half short took it from 10.9 m for each server-second to 6.5.
The longer wait by itself cost such a pool 8% with no fault. Going first cost `cold-start` 30 m, so batches of under three rows keep the old rules.

| also tried | result |
| --- | --- |
| A refused robot thinks of another pod at once | 17 m less in the roll, but twelve sites on a slow model lost 6%, as their robots herded. |
| Refused rows do not count in the governor's load | Short pools drove 3% further with twice the jolts. |
| A row that goes back at once is not charged to its relay | 88 m against 94, which is noise, and a relay beyond its credit cost its neighbour 3% more rows. |
| `ride = "furthest"` throughout | It lost 377 m, since a sparser stride costs a tenth of the speed all the time. |

### Results of those rules

No seed here was tuned on. *Before* is 7f75f6b3. *After* is 43c0c346 for the first seeds and a slightly earlier build for the second, and also has other changes to relays and pods. Each cell has the mean metres lost, their range, and the robots brought to rest.

| fault; aim | seeds 9201 to 9204, before | after | seeds 9411 to 9414, before | after |
| --- | --- | --- | --- | --- |
| `gpus-roll`; 40 | 107 (27 to 240); 40 | **47** (3 to 115); 12 | 60 (34 to 92); 16 | 21 (6 to 36); 5 |
| `gpu-kill`; 6 | 6.9 (1 to 13); 0.8 | **8.1** (0 to 32); 0 | 7.5 (3 to 13); 0.2 | 2.0 (0 to 6); 0.2 |
| `cold-start`; 540 | 633 (589 to 689) | **631** (572 to 685) | 591 (548 to 675) | **598** (527 to 651) |

The roll's worst gap fell from 3,880 ms to 580. The one `gpu-kill` that lost 32 m has 136 robots on the move, and lost them from its eighth second on, once the pod had ceased to lend the dead GPU's share.

On the second seeds, 24 small sites on 20 GPUs went from 10.97 m and 0.35 jolts to 11.05 m and 0.45 jolts, where 0.4 is the aim. On two other seeds these rules took that fleet from 0.45 jolts to 0.49, so most of the rise has another cause.
On the second seeds too, the twelve far sites drove 73% of a LAN's metres, and `batching` lost 8% in pods.

### What is left

Seeds on which about 120 robots move lose under 60 m. Those with 140 lose 130 to 200: they need 525 rows a second, and the 11 GPUs that the roll leaves give about 490.
Only a shorter proof would change that. A robot whose batch meets the model's tail in such a pool still comes to rest.

After a power cut, seed 3 loses 228 m in the first two seconds, in which nothing is up, 355 in the next four, and 21 after that. In those four seconds each GPU gives half its time to its 32 checked batches,
and answers 14 rows a second in place of 46. Trials without a pause end a second sooner, and lost 620 m against 661 in that build. But every small fleet would then stand through its first 2.5 s, so that was left out.
Lending only the half that trials leave gained nothing. The 32 batches take 2.5 s of every GPU however they are laid out, so the target needs a weaker proof.
