# Telling a model what is running

Area: models. Status: current.

## The problem

A mock diffusion policy passes a post on the left or the right, and takes 350 ms. The robot drives about 0.1 s of each plan, and each plan
chose its side afresh. An earlier prototype of the test hit 12, 17 and 17 of 28 posts.

## Which plan to tell

Seven real robot processes pass four posts each, in `tests/real/models/test_running.py`. The policy weighs each side by its distance from the committed steps.

| the model is told | posts hit of 28 |
| --- | --- |
| nothing | 13 |
| the newest plan that has started | 8, 11 |
| **one plan, until a continuation of it has started** | 0 in every run |

The second row is real-time chunking as it is usually done, with one call at a time. Leash has five of a robot's frames with the model at
once. Frame 6 continues plan 1, and frame 7 plan 2, so there are five lines of descent, and each is faithful to its own side. With one standing
plan there is one line. The price is a plan that is up to two delays old, and a model that must plan four delays ahead.

## Who adds the inputs

The relay has the plans too, and would need no airtime. But it does not know which started, it forgets them in a failover, and neither the
robot's checksum nor its log would cover what the model saw. So the robot adds them to its frame, about 200 bytes in 24,000.

A key in each robot's config would make a rollout an edit of 400 files. So a server's offer asks for the inputs, and its relays' echoes pass that on.
With no such server, no message has a byte more, and the cost in metres is none. A frame that was on its way when the first such server came is rejected.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What the robot is running

- The robot puts these values into its frame, so a plan's checksum covers them. They take about 200 bytes, and are sent only while the robot's relay hears a server that names them.
- The made-up frames that [prove batches](../docs/batching.md#each-size-is-proved-first) have such values too.
