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
