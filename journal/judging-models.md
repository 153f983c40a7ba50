# Judging a model before it has the fleet

Area: status. Status: current.

## The problem

A mirrored copy of a trained policy finished no task in 40 s and touched a pillar. Status said `well`, with 375 of 375 calls planned. A trial server
that joined a fleet with no pins drove a robot within 8 s.

## Who counts work

| option | outcome |
| --- | --- |
| The watcher splits each robot's totals by its pin | Not built. It is wrong on a fallback and with no pins, which is when the figures matter. |
| The relay splits them by the version of the plans that it sent | Not built. It cannot tell which plans drove, or whether a task was done or replaced. |
| The robot counts for each recent version, and relays add up the differences | Chosen. The party that knows states the fact, for about 35 bytes a second. |

A task that two versions drove is timed for neither. Otherwise a rollback would charge the sound version with the other's wandering. The warning
allows each robot one unfinished task: just after a rollout, 400 robots gather time for a whole trip before any can finish.

## Where a shadow's copy is made

| option | outcome |
| --- | --- |
| Inside the live model's process, as a user can do alone | It shares production's time and crashes. |
| The robot sends the frame twice | It costs airtime, which is scarcer than anything else. |
| The relay copies a request as it leaves | Chosen. It is one hook, and the scheduler knows nothing of it. |

Three separate rules keep a shadow from driving. Its offers never say that it serves, so a relay of 0.4.0 sends it nothing either. It refuses any
request that is not marked as a copy, and sends no standby its answers. And the relay hands those answers to a class that has no way to send a plan.

Plans are compared after translation, so a waypoint model can shadow a velocity model. Mean differences alone hide a mirror on a floor where
most driving is straight, so turns that go the other way are counted apart.

With real processes and a policy that always turns, a twin differs by 0.000 rad/s and opposes no turn. Its mirror differs by 1.600 and opposes all.
