# Robots and slots must meet

Area: relay choice. Status: current.

## The problem

In seven ways, robots stood while slots that they could use lay idle at another relay. Slots were lent by weight alone, and
robots judged a relay only by their own link to it and its count of slots.

## The options

| option | verdict |
| --- | --- |
| Book spare slots that are seen to idle | Not built. Two relays would book the same slots, and both overfill. |
| A relay that is not short gives slots up | Not built. It would be short one slot later, and its weight would take them all back. |
| **Weight counts only toward slots that the robots can use** | Chosen. It replaced the separate rule for versions that gather. |
| Each echo forecasts the robot's speed | Not built. A standby has no load, and times calls at second hand, so it would always look better. |
| **Servers compare their paths, and relays their counts** | Chosen. Like is compared with like, and robots of 0.3.0 follow, since they go by places. |
| The poorer relay also calls itself scant | Undone: it [overruled the robot's own path](bugs/poor-relay-traps-robots.md). |

A relay that throttles is not judged by its path: its answers are late by its own load, which splitting the cell cures.

## What it costs

On 120 simulated sites the mean went from 0.998 of the reference to 0.997, and the worst from 0.758 to 0.763. The wait's
mean went from 0.890 to 0.901.
