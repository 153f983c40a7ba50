# Tasks on the robot

Area: orders. Status: current.

A fleet could be deployed, and then not put to work: an arrived robot went on drawing plans, and a
change of priority or model took a new key or a restart.

| question | choice | why not the other |
| --- | --- | --- |
| Who ends a task on `done`? | The robot, at once. | Left to the program, a slow listener keeps the robot driving past its goal, on server time. |
| Is the plan that says `done` driven? | Only if a task follows. | Otherwise it costs a sync, and is then counted as refused for every finished task. |
| Which thread calls the listener? | Its own. | On the control thread, one `printf` to a full pipe stops the robot. |
| How do several cameras arrive? | One image at a time; the host pairs them. | A call with all the images makes each program, and the ROS bridge, solve the pairing itself. |
| Do frames wait until the relay has the goal? | No. | A round trip at each task and failover would break a chain. The relay and the server both refuse a frame without its goal. |
| When is the goal sent again? | When the echo of a later heartbeat lacks it. | A timer sends it twice on a slow radio. A heartbeat queues behind the image, so its echo cannot come early. |

## Pairing cameras

The plain rule sends a frame once each camera has a new image. For two cameras 5 ms apart at 15 a
second, that can lock onto the pairing that is 61 ms apart, and stay there, which is half of what a
plan has left to drive. So a frame waits one more image if that would bring the images closer.

## What went wrong

- The goal first left just before the task's first frame, and each repeat before another. The fault
  search found a robot that then stood for 5 s: DTLS forgets a packet that 64 others have overtaken,
  a frame of 100 kB has more, and seven copies in a row were lost so. The goal now leaves when the
  task begins, and again on an echo. With such frames and 5% duplicates, plans drove 0.815 of the ticks
  before and 0.969 after, against 0.975 with no goal. A fault in the reassembly was the first guess.
- The example's pool was first not short: at 150 ms a call, the rushed robot finished ahead of 1 to 7
  of the other nine. At 280 ms it was ahead of all nine in three runs of three.
- The example's canary "drove on its fallback" 0.1 s after its server stopped. It had been sent to
  where it already stood.
- On two busy cores, the example's audit failed on one missed tick. An audit of logs alone has no
  witness of the machine, and that run's cause is unknown. The test now runs the lab's bare timer
  beside the example, and applies the same rule as `leash run`.
- With a real relay, a robot whose camera was too slow stood with "nothing keeps plans away" in its
  log, because the relay gave no cause. The robot now logs that too, after 3 s.
- A robot that was moved to a new version with a fallback stayed on the fallback. Its relay asked
  for no slots of the new version, and never probed those that it had.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A goal image

`goal_image` is a whole JPEG of up to 256 KiB. Only a server with [`[model.goal]`](../docs/models.md#keys) plans for it. The queue holds
64 MiB of them. Each crosses the radio once, [in parts](../docs/networks.md#frames-and-goal-images), and again only to a relay that
lacks it. The relay adds it to each request, and a server refuses a frame whose goal does not match its digest.
